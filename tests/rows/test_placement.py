import numpy as np
import pyarrow as pa
import pytest
import xxhash
from hypothesis import given, settings
from hypothesis import strategies as st

from medoid.rows import placement
from medoid.rows.batches import from_arrays
from medoid.rows.checks import check_rows
from medoid.rows.schema import HASH, ID, VECTOR, Schema, to_matrix


def plain_mix(word, key):
    def scramble(z):
        z %= 2**64
        z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        z = (z ^ z >> 27) * 0x94D049BB133111EB % 2**64
        return z ^ z >> 31

    for step in (1, 2):
        word = scramble(word ^ scramble(key + step * 0x9E3779B97F4A7C15))
    return word


def test_golden_hashes():
    """Stored data depends on these values."""
    assert placement.hash_ids(pa.array([0, 1, -1, 2**63 - 1])).tolist() == [
        0x7CB80006966CCB3F,
        0x00EAF2FB1AC25695,
        0x7D3AC41477EC77C5,
        0xD11769A26872768F,
    ]
    assert placement.hash_ids(pa.array(["20", "000000020", "图像"])).tolist() == [
        0x686D5A4662005FE0,
        0x78F35D9B4D0D95DA,
        0x8E41157B45DA8328,
    ]


@pytest.mark.parametrize("key", [0, 1, 2**64 - 1, placement.DEFAULT_PLACEMENT_KEY])
def test_hash_follows_its_definition(key):
    ids = [*range(-5, 40_000), 2**63 - 1, -(2**63)]
    assert placement.hash_ids(pa.array(ids), key).tolist() == [plain_mix(i, key) for i in ids]
    assert placement.hash_ids(pa.array(["é"]), key)[0] == plain_mix(
        xxhash.xxh3_64_intdigest("é".encode()), key
    )


@pytest.mark.parametrize(
    "ids", [np.arange(200_000), np.arange(200_000) << 32, np.arange(200_000).astype(str)]
)
def test_regular_ids_spread_evenly(ids):
    counts = np.bincount(placement.partition_of(placement.hash_ids(pa.array(ids)), 1000))
    assert 850 < ((counts - 200) ** 2 / 200).sum() < 1150  # chi-square, 999 degrees of freedom


@pytest.mark.parametrize("partitions", [1, 3, 1000, 16_384])
def test_offsets_agree_with_partitions_at_every_border(partitions):
    borders = [
        (p * 2**32 // partitions + d << 32) + e for p in range(partitions) for d in (0, 1) for e in (-1, 0)
    ]
    hashes = np.array(sorted(border % 2**64 for border in borders), np.uint64)
    sizes = np.diff(placement.partition_offsets(hashes, partitions))
    assert np.array_equal(np.repeat(np.arange(partitions), sizes), placement.partition_of(hashes, partitions))


def test_default_partitions():
    rows = [0, 200_000, 200_001, 200_000_000, 10**12]
    assert [placement.default_partitions(n) for n in rows] == [1, 1, 2, 1000, 16_384]


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(0, 20)), st.integers(0, 20), st.sampled_from(["int64", "string"]))
def test_arrange_keeps_the_last_write_of_each_id(ids, cut, id_type):
    schema = Schema(dim=2, id_type=id_type, vector_type="float16", attributes={"n": "int64"})
    order = np.arange(len(ids))
    vectors = np.stack([order + 1, order], axis=1).astype(np.float16)
    rows = check_rows(from_arrays(ids, vectors, {"n": order}), schema)
    table, offsets = placement.arrange(pa.concat_tables([rows[:cut], rows[cut:]]), 4)
    assert table.schema == schema.arrow()
    assert dict(zip(map(int, table[ID].to_pylist()), table["n"].to_pylist(), strict=True)) == {
        value: row for row, value in enumerate(ids)
    }
    assert offsets[-1] == len(table) == len(set(ids))
    assert np.array_equal(to_matrix(table[VECTOR]), vectors[table["n"].to_numpy()])
    assert table[HASH].to_pylist() == sorted(placement.hash_ids(table[ID]).tolist())


def test_ids_with_one_hash_stay_distinct():
    hashes = np.array([7, 7, 3, 7, 7], np.uint64)
    assert placement.last_write_order(hashes, pa.array(["b", "a", "z", "b", "c"])).tolist() == [2, 1, 3, 4]


@pytest.mark.parametrize("partitions", [1, 3, 7, 1000, 8191])
def test_doubling_cuts_each_partition_exactly_in_two(partitions):
    borders = -(-(np.arange(1, 2 * partitions) << 32) // (2 * partitions))
    borders = borders.astype(np.uint64) << np.uint64(32)
    ends = np.array([0, 2**64 - 1], np.uint64)
    hashes = np.sort(np.concatenate([borders, borders - np.uint64(1), ends]))
    parents = placement.partition_of(hashes, partitions)
    assert (placement.partition_of(hashes, 2 * partitions) // 2 == parents).all()
    table = pa.table({HASH: hashes})
    assert placement.Span().cut(table) == table
    for index in {0, partitions // 2, partitions - 1}:
        for span in (
            placement.Span.of(index, partitions),
            placement.Span(2 * index, 2 * index + 2, 2 * partitions),
        ):
            assert span.cut(table) == table.filter(parents == index)


@pytest.mark.parametrize(
    ("rows", "partitions", "split_at", "times"),
    [(300, 3, 100, 0), (301, 3, 100, 1), (2401, 3, 100, 4), (10**9, 3, None, 0), (10**9, 5000, 100, 1)],
)
def test_partitions_double_until_they_are_small_enough(rows, partitions, split_at, times):
    assert placement.splits_for(rows, partitions, split_at) == times
