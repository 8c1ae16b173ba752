def test_annotations_verdicts_and_transfers_hold_while_racks_fail(survive):
    more = "--corpus", "--racks", "--dead", 0, "--shrunk", "--scale", 0.05, "--pace", 0.3
    figures = survive(241, 2, ["kill", "cut"], hold=3, more=more).figures
    assert {"dedup", "match", "downsample", "saved"} <= figures["answered"].keys()
    assert all(figures["met"].get(name) for name in ("with_", "known_files", "erased", "split"))
