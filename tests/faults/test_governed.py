import pytest


@pytest.mark.parametrize(("seed", "kinds"), [(301, ["kill", "pause", "move"]), (302, ["unmount", "restart"])])
def test_revocations_and_purges_hold_beside_imports_and_namesakes(survive, seed, kinds):
    survive(seed, 4, kinds, hold=3, more=("--governed", "--scale", 0.05, "--pace", 0.5))
