import logging

import pytest

from tests.faults import network
from tests.faults.campaign import run_and_check
from tests.faults.faults import NEED_ISOLATION


@pytest.fixture
def survive(tmp_path, caplog):
    """Run a seeded schedule of faults under load, and require that the history keeps every promise."""
    caplog.set_level(logging.ERROR, "medoid.client")  # the replays' warnings would bury the violations

    def run(seed, faults, kinds, overlap=False, hold=0, more=()):
        if (NEED_ISOLATION.intersection(kinds) or "--racks" in more) and not network.can_isolate():
            pytest.skip("cuts and full disks need root, namespaces, ip and nft")
        options = ["--faults", faults, "--kinds", ",".join(kinds), "--scale", 0.25, "--hold", hold]
        options += ["--quick"] * ("old_disk" not in kinds)  # the search takes a minute, so one test makes it
        report, ops = run_and_check(tmp_path / "run", seed, [*options, *more], overlap=overlap)
        if report.violations:
            pytest.fail(f"{report}\nsee {tmp_path}", pytrace=False)
        struck = [op["fault"].split()[0] for op in ops if op["kind"] == "fault"]
        assert len(struck) >= faults and set(struck) >= set(kinds)
        return report

    return run
