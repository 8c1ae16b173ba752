"""What random placement is for: the same data, placed by hash and placed by source.

    python -m bench.skew

medoid has no way to place by source. This gives each row an ID that hashes to its source's partition.
"k a leaf" is the hash tree with a merge capacity of k picks for each leaf.
"""

import numpy as np
import pyarrow as pa

import medoid
from bench.planted import plant
from medoid.rows.placement import hash_ids, partition_of

# (family, k, sources), with one partition for each source
INSTANCES = (("axes-8", 4, 31), ("topics-1", 50, 32), ("topics-1", 50, 1000))


def ids_placed_in(wanted: np.ndarray, partitions: int) -> np.ndarray:
    """Distinct IDs, each of which falls in the wanted partition."""
    counts = np.bincount(wanted, minlength=partitions)
    pool = np.arange(partitions * (2 * counts.max() + 100))
    homes = partition_of(hash_ids(pa.array(pool)), partitions)
    ids = np.empty(len(wanted), np.int64)
    for partition, count in enumerate(counts):
        ids[wanted == partition] = pool[homes == partition][:count]
    return ids


def main() -> None:
    print("share of the optimum")
    print("family        k  sources  settings  by source  hashed  same if shuffled")
    for family, k, sources in INSTANCES:
        data = plant(family, k, sources)
        rows = np.arange(len(data))
        vectors, order = data[:], np.random.default_rng(0).permutation(rows)
        placed = ids_placed_in(data.attributes(rows)["source"], sources)
        for name, settings in {
            "k a leaf": {"routing": "hash", "merge_capacity": k * sources},
            "default": {},
        }.items():
            by_source, hashed, shuffled = (
                medoid.select(points, k, ids=ids, partitions=sources, **settings, **data.objective)
                for points, ids in ((vectors, placed), (vectors, rows), (vectors[order], order))
            )
            print(
                f"{family:<10}{k:>5}{sources:>9}{name:>10}{by_source.value / data.optimum:>11.3f}"
                f"{hashed.value / data.optimum:>8.3f}  {'yes' if hashed.ids == shuffled.ids else 'NO'}",
                flush=True,
            )


if __name__ == "__main__":
    main()
