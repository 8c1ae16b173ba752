"""Digests by which an import knows the IDs that were purged while it was unfinished.

Each is an ID's fingerprint, which finds the few rows to look at, and 96 bits that cannot be turned back.
"""

from collections.abc import Mapping
from hashlib import blake2b
from typing import TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.rows.annotating import spelled
from medoid.rows.placement import hash_ids
from medoid.storage.recounting import fingerprints
from medoid.storage.segment import DELETED

_DIGEST = np.dtype([("print", "<u4"), ("rest", "V12")])
DIGEST_BYTES = _DIGEST.itemsize
Ids: TypeAlias = pa.Array | pa.ChunkedArray


def digests_of(ids: Ids, placement_key: int) -> bytes:
    digests = np.zeros(len(ids), _DIGEST)
    digests["print"] = prints_of(ids, placement_key)
    rests = (blake2b(f"{placement_key} {one}".encode(), digest_size=12).digest() for one in ids.to_pylist())
    digests["rest"] = np.frombuffer(b"".join(rests), _DIGEST["rest"])
    return digests.tobytes()


def are_barred(ids: Ids, placement_key: int, digests: bytes) -> np.ndarray:
    prints, barred = prints_of(ids, placement_key), np.frombuffer(digests, _DIGEST)
    near = barred[_among(barred["print"], prints)]
    found = _among(prints, near["print"])
    own = digests_of(ids.filter(found), placement_key)
    found[found] = np.isin(np.frombuffer(own, f"V{DIGEST_BYTES}"), near.view(f"V{DIGEST_BYTES}"))
    return found


def without_barred_values(entries: pa.Table, placement_key: int, digests: Mapping[str, bytes]) -> pa.Table:
    """An entry that names a purged row becomes a delete, as the purge would have made it one afterwards.

    For each column, the digests are of the `spellings` of the purged IDs.
    """
    naming = np.zeros(len(entries), bool)
    for name in digests.keys() & set(entries.column_names):
        has_value = entries[name].is_valid().to_numpy()
        if has_value.any():
            naming[has_value] |= are_barred(spelled(entries[name].drop_null()), placement_key, digests[name])
    if not naming.any():
        return entries
    kept = pa.array(np.arange(len(entries)), mask=naming)
    columns = [
        entries[name] if name.startswith("$") else entries[name].take(kept) for name in entries.column_names
    ]
    return pa.Table.from_arrays(columns, schema=entries.schema).append_column(DELETED, pa.array(naming))


def may_bar(digests: bytes, prints: bytes) -> bool:
    """Whether they may stand for any of the IDs that have these fingerprints."""
    return bool(_among(np.frombuffer(digests, _DIGEST)["print"], np.frombuffer(prints, "<u4")).any())


def still_barred(digests: bytes, prints: bytes | None) -> bytes:
    """Each once. With `prints`, only those that may stand for IDs with these fingerprints."""
    barred = np.unique(np.frombuffer(digests, f"V{DIGEST_BYTES}")).view(_DIGEST)
    if prints is not None:
        barred = barred[_among(barred["print"], np.frombuffer(prints, "<u4"))]
    return barred.tobytes()


def prints_of(ids: Ids, placement_key: int) -> np.ndarray:
    return np.frombuffer(fingerprints(hash_ids(ids, placement_key)), "<u4")


def _among(prints: np.ndarray, others: np.ndarray) -> np.ndarray:
    return pc.is_in(pa.array(prints), pa.array(others)).to_numpy(zero_copy_only=False, writable=True)
