"""What the tests of `medoid run` share, with Slurm and without."""

import contextlib
from pathlib import Path

import numpy as np
import psutil

WAITS = "import pathlib, time; pathlib.Path('began').touch(); time.sleep(600)"


def write_shards(folder: Path, rows=(700, 1, 1_300, 500)) -> Path:
    """Without IDs, so that the nodes must number the rows as one process would."""
    folder.mkdir()
    for number, count in enumerate(rows):
        np.save(
            folder / f"part-{number}.npy", np.random.default_rng(number).normal(size=(count, 16)).astype("f")
        )
    return folder


def processes_in(scratch: Path) -> list[psutil.Process]:
    """Those that were started with that TMPDIR, or with one inside it."""
    found = []
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if Path(process.environ().get("TMPDIR", "/")).is_relative_to(scratch):
                found.append(process)
    return found


def left_over(scratch: Path, shared: Path) -> list[object]:
    return [*processes_in(scratch), *scratch.iterdir(), *shared.glob(".*")]
