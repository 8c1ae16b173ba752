import numpy as np
import pyarrow as pa
import pytest

from medoid.rows.placement import hash_ids
from medoid.storage.barred import are_barred, digests_of, may_bar
from medoid.storage.recounting import fingerprints


@pytest.mark.parametrize("kind", [pa.int64(), pa.large_string()])
def test_an_id_is_not_barred_for_another_with_its_fingerprint(kind):
    ids = pa.array(np.arange(300_000)).cast(kind)
    prints = np.frombuffer(fingerprints(hash_ids(ids, 7)), "<u4")
    values, counts = np.unique(prints, return_counts=True)
    one, twin = np.flatnonzero(prints == values[counts == 2][0])
    digests = digests_of(ids.take([one, 5]), 7)
    assert set(np.flatnonzero(are_barred(pa.chunked_array([ids[:9], ids[9:]]), 7, digests))) == {one, 5}
    assert not are_barred(ids[:5], 7, digests).any()
    assert [may_bar(digests, prints[at].tobytes()) for at in (twin, 4)] == [True, False]
