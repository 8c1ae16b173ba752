"""Release 0.1.0, built from git. The build stays in `.tools/` for the next run."""

import contextlib
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.release import bridge
from tests.support.cluster import clean_env

COMMIT = "05bc88b"
ALGORITHM = 1
ROOT = Path(__file__).parents[2]
_FOLDER = ROOT / ".tools" / COMMIT
SOURCE = _FOLDER / "source"
PYTHON = _FOLDER / "env/bin/python"
MEDOID = [str(PYTHON), "-m", "medoid"]


def build():
    if (_FOLDER / "built").exists():
        return
    SOURCE.mkdir(parents=True, exist_ok=True)
    archive = subprocess.check_output(["git", "archive", COMMIT], cwd=ROOT)
    subprocess.run(["tar", "-x", "-C", SOURCE], input=archive, check=True)
    uv, pins = [sys.executable, "-m", "uv", "--quiet"], ROOT / "constraints.txt"
    subprocess.run([*uv, "venv", "--clear", "--python", sys.executable, _FOLDER / "env"], check=True)
    install = ["pip", "install", "--python", PYTHON, "--compile-bytecode", "--constraint", pins, SOURCE]
    subprocess.run([*uv, *install], check=True)
    (_FOLDER / "built").touch()


@contextlib.contextmanager
def package():
    """Its `medoid`, which runs in a process of its own."""
    with tempfile.TemporaryDirectory() as folder:
        address = f"{folder}/socket"
        command = [PYTHON, "-P", bridge.__file__, address]
        with subprocess.Popen(command, stdout=subprocess.PIPE, env=clean_env()) as process:
            try:
                assert process.stdout.readline()
                yield bridge.connect(address)
            finally:
                process.kill()
