"""The record of a run: JSON lines, one when an operation starts and one when it ends.

Lines with the same `op` add up to one operation. One that has an `error`, or no `end`, may or may not have
happened. Times are seconds on the recording process's monotonic clock.
"""

import contextlib
import itertools
import json
import threading
import time
import traceback
from pathlib import Path

import numpy as np

import medoid

FORMAT = 1


class Recorder:
    def __init__(self, path):
        self._file = Path(path).open("w", buffering=1)  # noqa: SIM115
        self._lock = threading.RLock()
        self._ops = itertools.count(1)
        self.zero = time.monotonic()
        self._last_rows = {}
        self.note("history", format=FORMAT, unix_time=time.time())

    def close(self):
        self._file.close()

    def now(self):
        return round(time.monotonic() - self.zero, 6)

    def note(self, kind, **fields):
        self._write({"op": next(self._ops), "kind": kind, "start": self.now(), "end": self.now(), **fields})

    @contextlib.contextmanager
    def operation(self, kind, catch=Exception, **fields):
        """Yields the dict for the reply. An exception ends the block, and is recorded as the outcome."""
        reply = {"op": next(self._ops)}
        self._write({**reply, "kind": kind, "start": self.now(), **fields})
        try:
            yield reply
        except catch as error:
            message = str(error) if isinstance(error, medoid.Error) else traceback.format_exc()
            reply |= {"error": type(error).__name__, "message": message}
        self._write({**reply, "end": self.now()})

    def rows(self, op, collection, numbers, versions):
        """A snapshot's rows, as the difference from the last ones recorded for the collection."""
        pairs = numbers << 32 | versions
        with self._lock:
            last = self._last_rows.get(collection, pairs[:0])
            changed = np.setxor1d(last, pairs)
            self._last_rows[collection] = pairs
            difference = {}
            numbers, versions = (changed >> 32).tolist(), (changed & 0xFFFFFFFF).tolist()
            for number, version in zip(numbers, versions, strict=True):
                difference.setdefault(version, []).append(number)
            self._write({"op": op, "difference": difference})

    def _write(self, record):
        line = json.dumps(record, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)


def read_history(path):
    """The operations, in the order of their numbers. An export gains `numbers` and `versions`."""
    ops, last_rows = {}, {}
    with Path(path).open() as lines:
        for record in map(json.loads, lines):
            op = ops.setdefault(record["op"], {})
            difference = record.pop("difference", None)
            op.update(record)
            if difference is not None:
                changed = [n << 32 | int(version) for version, numbers in difference.items() for n in numbers]
                pairs = np.setxor1d(
                    last_rows.get(op["collection"], np.zeros(0, np.int64)), np.array(changed, np.int64)
                )
                last_rows[op["collection"]] = pairs
                op["numbers"], op["versions"] = (pairs >> 32).astype(np.int32), pairs.astype(np.int32)
    return [ops[number] for number in sorted(ops)]


def succeeded(op):
    return "end" in op and "error" not in op
