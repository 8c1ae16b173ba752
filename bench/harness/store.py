"""The stored values of greedy's, random and the peers' subsets, each with a fingerprint of its data."""

import fcntl
import json
from pathlib import Path

import numpy as np

from bench.harness.suite import Case
from bench.oracles import check

STORE = Path(__file__).parents[1] / "peers.json"


def fingerprint(vectors: np.ndarray) -> list[float]:
    """Unlike a hash, this survives the last-bit differences between embeddings made on different CPUs."""
    rows = vectors[:: max(1, len(vectors) // 4096)].astype(np.float64)
    return [*vectors.shape, float(np.abs(rows).mean()), check.value(rows, rows[::16])]


def _entry(entries: dict, name: str, mark: list[float]) -> dict:
    """The data set's entry, emptied if it was made from other data."""
    if name not in entries or not np.allclose(entries[name]["fingerprint"], mark, rtol=1e-5, atol=0):
        entries[name] = {"fingerprint": mark, "values": {}}
    return entries[name]["values"]


def _read() -> dict:
    with STORE.open() as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        return json.load(file)


def stored(name: str, mark: list[float]) -> dict[str, dict[str, float]]:
    """Each method's value, by the case's label."""
    return _entry(_read(), name, mark)


def yardstick(values: dict[str, float]) -> float | None:
    """Greedy's value among a case's stored ones, if a gap can be measured."""
    return values.get("greedy", values.get("screened")) if "random" in values else None


def has_yardstick(case: Case) -> bool:
    values = _read().get(case.data.name, {}).get("values", {})
    return yardstick(values.get(case.label, {})) is not None


def record(case: Case, mark: list[float], method: str, value: float) -> None:
    with STORE.open("r+") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        entries = json.load(file)
        _entry(entries, case.data.name, mark).setdefault(case.label, {})[method] = round(value, 4)
        file.seek(0)
        file.write(json.dumps(entries, indent=1, sort_keys=True) + "\n")
        file.truncate()
