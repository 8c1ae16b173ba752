from tests.faults import counted


def test_refreshes_early_picks_outside_sets_and_updates_hold_on_every_short_cut(survive, tmp_path):
    report = survive(401, 3, ["kill", "pause", "wipe"], hold=2, more=["--regulars"])
    met = report.figures["met"] | report.figures["selects by route"] | counted.counts_in(tmp_path / "run")
    wanted = "pools", "challengers", "weighed", "refresh", "given_from", "represent_from", "avoid_from"
    assert not [name for name in (*wanted, *counted.EVENTS, *counted.LATER_EVENTS) if not met.get(name)], met
