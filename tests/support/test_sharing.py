import ast
from pathlib import Path

TESTS = Path(__file__).parents[1]
_TEST_FILES = [*TESTS.rglob("test_*.py"), *TESTS.glob("release/check_*.py")]


def imported(path):
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            yield from (each.name for each in node.names)
        elif isinstance(node, ast.ImportFrom):
            yield node.module
            yield from (f"{node.module}.{each.name}" for each in node.names)


def test_no_file_takes_helpers_from_a_file_of_tests():
    modules = {".".join(path.relative_to(TESTS.parent).with_suffix("").parts) for path in _TEST_FILES}
    assert "tests.support.test_sharing" in modules
    found = [(str(path), name) for path in TESTS.rglob("*.py") for name in imported(path) if name in modules]
    assert not found, "move these to tests/support"
