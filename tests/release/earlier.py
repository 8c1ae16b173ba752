"""Earlier releases, built from git. A build stays in `.tools/` for the next run."""

import contextlib
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from tests.release import bridge
from tests.support.cluster import clean_env

ROOT = Path(__file__).parents[2]


@dataclass(frozen=True)
class Release:
    version: str
    commit: str
    algorithm: int

    @property
    def source(self):
        return ROOT / ".tools" / self.commit / "source"

    @property
    def python(self):
        return self.source.with_name("env") / "bin/python"

    @property
    def command(self):
        return [str(self.python), "-m", "medoid"]

    def build(self):
        if (built := self.source.with_name("built")).exists():
            return
        self.source.mkdir(parents=True, exist_ok=True)
        archive = subprocess.check_output(["git", "archive", self.commit], cwd=ROOT)
        subprocess.run(["tar", "-x", "-C", self.source], input=archive, check=True)
        uv, pins = [sys.executable, "-m", "uv", "--quiet"], ROOT / "constraints.txt"
        subprocess.run(
            [*uv, "venv", "--clear", "--python", sys.executable, self.python.parents[1]], check=True
        )
        install = ["pip", "install", "--python", self.python, "--compile-bytecode", "--constraint", pins]
        subprocess.run([*uv, *install, self.source], check=True)
        built.touch()

    @contextlib.contextmanager
    def package(self):
        """Its `medoid`, which runs in a process of its own."""
        self.build()
        with tempfile.TemporaryDirectory() as folder:
            address = f"{folder}/socket"
            command = [self.python, "-P", bridge.__file__, address]
            with subprocess.Popen(command, stdout=subprocess.PIPE, env=clean_env()) as process:
                try:
                    assert process.stdout.readline()
                    yield bridge.connect(address)
                finally:
                    process.kill()


FIRST = Release("0.1.0", "05bc88b", 1)
"""010660f has the same `src/`."""
SECOND = Release("0.2.0", "8bbf326", 2)
THIRD = Release("0.3.0", "89454ff", 3)
FOURTH = Release("0.4.0", "39f6e63", 4)
FIFTH = Release("0.5.0", "a1bbc0b", 5)
SIXTH = Release("0.6.0", "e2fae4e4", 6)
SEVENTH = Release("0.7.0", "fe6f8802", 7)
LAST = SEVENTH
"""Only its processes run beside ours. What any release stored must open."""
