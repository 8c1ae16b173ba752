"""What a collection must hold. It shares no code with medoid.

A row is an ID with a *version*: a number that no other write has, from which its vector follows.
"""

from dataclasses import dataclass, field

import numpy as np

DIM = 8


def vectors(versions):
    rows = [np.random.default_rng(version).normal(size=DIM) for version in versions]
    return np.array(rows, np.float32).reshape(-1, DIM)


def cosine_value(versions, picked):
    rows, picks = (vectors(each).astype(float) for each in (versions, picked))
    rows, picks = (each / np.linalg.norm(each, axis=1, keepdims=True) for each in (rows, picks))
    return float((rows @ picks.T).max(axis=1).clip(0).sum())


@dataclass
class Change:
    parts: list
    """Each maps IDs to versions, or to None for a delete. The higher part wins."""
    is_finished: bool = True
    is_purge: bool = False
    fingerprint: str = ""
    sent: set = field(default_factory=set)


@dataclass
class Model:
    changes: list = field(default_factory=list)
    """In the order in which they started."""
    snapshots: dict = field(default_factory=dict)
    retired: set = field(default_factory=set)

    def rows(self):
        rows = {}
        for part in (part for change in self.changes if change.is_finished for part in change.parts):
            rows |= part
        return {key: version for key, version in rows.items() if version is not None}

    def unfinished(self):
        return [change for change in self.changes if not change.is_finished]

    def purge(self, ids):
        self.changes.append(Change([dict.fromkeys(ids)], is_purge=True))
        self.retired |= {name for name, rows in self.snapshots.items() if not rows.keys().isdisjoint(ids)}
        self.snapshots = {name: rows for name, rows in self.snapshots.items() if name not in self.retired}
