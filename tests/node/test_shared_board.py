"""Other processes write to the board while a node reads it."""

import subprocess
import sys

FLIP = """
import sys
from pathlib import Path
from medoid.node.box.board import Board

flags = Board(Path(sys.argv[1]), 1, 1 << 30)._nodes["has_spare"]
print(flush=True)
while True:
    flags[:] = True
    flags[:] = False
"""
READ = """
import sys
from pathlib import Path
from medoid.node.box.board import Board

board = Board(Path(sys.argv[1]), 1, 1 << 30)
board._nodes["port"] = 40_000
for _ in range(5000):
    assert set(board._ports_with_spare()) <= {40_000}
"""


def test_flags_that_change_while_they_are_read_corrupt_no_memory(tmp_path):
    """NumPy counts a mask, and then copies by it without looking at that count again."""
    with subprocess.Popen([sys.executable, "-c", FLIP, tmp_path], stdout=subprocess.PIPE) as other:
        try:
            assert other.stdout.readline()
            subprocess.run([sys.executable, "-c", READ, tmp_path], check=True, cwd=tmp_path)
        finally:
            other.kill()
