import pytest


@pytest.mark.parametrize(("seed", "kinds"), [(401, ["kill", "pause", "wipe"]), (402, ["late", "restart"])])
def test_imports_that_overlap_take_effect_whole_and_in_their_turns(survive, seed, kinds):
    figures = survive(seed, 4, kinds, hold=3, more=("--rivals", "--scale", 0.05, "--pace", 0.5)).figures
    assert all(figures["met"].get(f"{way} import") for way in ("attended", "resumed", "abandoned"))
