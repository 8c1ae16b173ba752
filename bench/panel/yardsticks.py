"""What each job is held against: the stored figures of a random subset, of greedy and of each release."""

import fcntl
import json
import math
from pathlib import Path

STORE = Path(__file__).with_suffix(".json")
KEPT = ("value", "cpu", "missed", "peak_memory", "error")


def read() -> dict[str, dict]:
    return json.loads(STORE.read_text())


def is_current(entry: dict, figures: dict) -> bool:
    return math.isclose(entry.get("fingerprint", 0), figures["fingerprint"], rel_tol=1e-4)


def store(label: str, name: str, figures: dict) -> None:
    """Figures of a job that has changed displace all its older ones."""
    with STORE.open("r+") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        entries = json.load(file)
        if "fingerprint" in figures and not is_current(entries.get(name, {}), figures):
            entries[name] = {"fingerprint": float(f"{figures['fingerprint']:.8g}")}
        kept = {key: figures[key] for key in KEPT if key in figures}
        entries.setdefault(name, {})[label] = {
            key: round(figure, 2) if isinstance(figure, float) else figure for key, figure in kept.items()
        }
        lines = (f"{json.dumps(job)}: {json.dumps(entries[job], sort_keys=True)}" for job in sorted(entries))
        file.seek(0)
        file.write("{\n" + ",\n".join(lines) + "\n}\n")
        file.truncate()
