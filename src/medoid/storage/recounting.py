"""What can be told from segments' keys alone, once other files are lost."""

from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa

from medoid.rows.placement import Span
from medoid.rows.schema import HASH, ID
from medoid.storage.segment import CHECKSUM, DELETED, EPOCH, ORIGIN, WIDTH, group_by_id, join

_FINGERPRINT = np.dtype("<u4")


def fingerprints(hashes: np.ndarray) -> bytes:
    """The top 32 bits of each hash, which also tell its partition."""
    return _tops(hashes).tobytes()


def least_hashes(prints: bytes | memoryview) -> np.ndarray:
    """The least hash with each of the fingerprints."""
    return np.frombuffer(prints, _FINGERPRINT).astype(np.uint64) << np.uint64(32)


def united(lists: Sequence[bytes | None], span: Span) -> bytes | None:
    """Those of the fingerprints that are in the span, each once. None if a list is not known."""
    if None in lists:
        return None
    least = np.unique(least_hashes(b"".join(filter(None, lists))))
    return fingerprints(least[span.among(least)])


def among(prints: bytes, hashes: np.ndarray) -> bytes:
    least = least_hashes(prints)
    return fingerprints(least[np.isin(least, least_hashes(fingerprints(hashes)))])


def _tops(hashes: np.ndarray) -> np.ndarray:
    return (hashes >> np.uint64(32)).astype(_FINGERPRINT)


def by_partition(keys: Sequence[pa.Table], span: Span) -> Iterator[pa.Table]:
    """The segments' keys end to end, for each partition of the span."""
    for index in range(span.first, span.stop):
        yield join([Span.of(index, span.partitions).cut(each) for each in keys])


def totals(versions: pa.Table, epochs: Sequence[int]) -> list[list[int]]:
    """The number, total checksum and total width of the live rows, each at all of the sorted epochs."""
    order, followed = group_by_id(versions)
    live = ~versions[DELETED].to_numpy()[order]
    first_seen = np.searchsorted(epochs, versions[EPOCH].to_numpy()[order])
    found = []
    for values in np.ones(len(order)), versions[CHECKSUM].to_numpy(), versions[WIDTH].to_numpy():
        added, changes = values[order].astype(np.uint64) * live, np.zeros(len(epochs) + 1, np.uint64)
        np.add.at(changes, first_seen, added - np.roll(added * followed, 1))  # modulo 2**64
        found.append(np.cumsum(changes[:-1]).tolist())
    return found


def live_ids(versions: pa.Table, before: int, prints: bytes | None, since: int = 0) -> pa.Table:
    """The sorted IDs, hashes and origins of the live rows of those epochs, with one of any `prints`."""
    order, followed = group_by_id(versions)
    epochs = versions[EPOCH].to_numpy()
    wanted = ~versions[DELETED].to_numpy() & (since <= epochs) & (epochs < before)
    if prints is not None:
        wanted &= np.isin(_tops(versions[HASH].to_numpy()), np.frombuffer(prints, _FINGERPRINT))
    return versions.select([ID, HASH, ORIGIN]).take(order[~followed & wanted[order]])


def outdated_by_last(keys: Sequence[pa.Table]) -> bytes:
    """The fingerprints of the last segment's IDs of which an earlier segment has a version."""
    *older, own = (each[HASH].to_numpy() for each in keys)
    is_older = np.zeros(len(own), bool)
    for hashes in filter(len, older):  # each is sorted
        is_older |= hashes.take(hashes.searchsorted(own), mode="clip") == own
    return np.unique(_tops(own[is_older])).tobytes()
