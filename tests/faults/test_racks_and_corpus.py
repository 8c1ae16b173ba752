import pytest


@pytest.mark.parametrize(("seed", "dead"), [(120, ()), (241, ("--dead", 0))], ids=["some-die", "none-dies"])
def test_annotations_verdicts_and_transfers_hold_while_racks_fail(survive, seed, dead):
    more = "--corpus", "--racks", *dead, "--shrunk", "--scale", 0.05, "--pace", 0.3
    figures = survive(seed, 2, ["kill", "cut"], hold=3, more=more).figures
    assert {"dedup", "match", "downsample", "saved"} <= figures["answered"].keys()
    assert all(figures["met"].get(name) for name in ("with_", "known_files", "erased", "split"))
