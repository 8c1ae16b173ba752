"""An export of made-up rows in three partitions, a step at a time and with no cluster."""

import numpy as np
import pyarrow as pa

from medoid.api.export import Contents
from medoid.exporting.parts import Parts
from medoid.rows.placement import hash_ids, partition_of
from medoid.rows.schema import HASH, ID, VECTOR, Schema, from_matrix
from medoid.rows.selection import Selection


class Steps:
    def __init__(self, destination_for, seed):
        ids, vectors = pa.array(range(30)), np.random.default_rng(seed).random((30, 4), np.float32)
        self.rows = pa.table({ID: ids, HASH: hash_ids(ids, 1), VECTOR: from_matrix(vectors)}).sort_by(HASH)
        contents = Contents.of(f"points@v{seed}", Schema(dim=4), [str(seed)], Selection(), 30, 3, 1)
        self.destination = destination_for(contents)

    def write(self, found=(), meanwhile=None):
        """`meanwhile` is called while the first file is half written."""
        waiting = [meanwhile] if meanwhile else []
        parts = Parts(self.destination, self._read, lambda rows, _: rows and waiting and waiting.pop()())
        return parts.complete(range(3), found)

    def run(self):
        count = self.write(self.destination.begin())
        self.destination.publish()
        return count

    def is_in(self, table):
        return table["vector"].to_pylist() == self.rows[VECTOR].to_pylist()

    def _read(self, partitions):
        return [self.rows.filter(np.isin(partition_of(self.rows[HASH].to_numpy(), 3), partitions))]
