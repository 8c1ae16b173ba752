"""Under load, compute-only nodes vanish, and a storage machine stays away until it has been removed."""

import logging
import random
import time

from medoid.net.security import load_security
from tests.faults import faults
from tests.faults.borrowed import GIVEN_UP_AFTER
from tests.faults.checker import check
from tests.faults.history import Recorder, read_history
from tests.faults.rig import Rig
from tests.faults.user import Access
from tests.faults.workload import Workload
from tests.support.cluster import eventually
from tests.support.compute_nodes import cached_at


class Borrowing(Rig):
    """Two of the spare seats are compute-only machines."""

    def __init__(self, folder):
        super().__init__(folder, isolated=False, wide=True)
        self.borrowed = [seat for seat in self.all_seats if not seat.name][:2]
        for number, seat in enumerate(self.borrowed):
            seat.name, seat.machine = f"spot-{number}", f"c{number}"

    def _command(self, seat):
        words = [
            word.replace("tests.faults.wide", "tests.faults.borrowed") for word in super()._command(seat)
        ]
        more = ["--remove-after", str(GIVEN_UP_AFTER)] * (seat.role == "coordinator")
        return words + more + ["--compute-only", "--cache", "64M"] * (seat in self.borrowed)

    def members(self):
        return {each["name"] for each in self._transport.call("GET", "/v1/nodes")}

    def cached(self):
        self.security = load_security(self.folder / "certs" / self.borrowed[0].host, False)
        return cached_at(self, [f"http://{seat.address}/{seat.name}-0" for seat in self.borrowed])


def test_the_promises_hold_while_machines_are_removed_and_come_back(tmp_path, caplog):
    caplog.set_level(logging.ERROR, "medoid.client")
    rng, recorder = random.Random(1), Recorder(tmp_path / "history.jsonl")
    with Borrowing(tmp_path) as rig:
        rig.start(rig.seats())
        rig.wait_healthy()
        workload = Workload(recorder, Access(rig.urls, rig.token, rig.ca_file), seed=1, scale=0.25)
        workload.prepare()
        faults.back_up(rig, rig.seats("node"))
        rig.wait_healthy()
        workload.start()
        try:
            eventually(rig.cached, 120, "the compute-only nodes to take tasks")
            seats = rig.seats("node", "m1") + rig.borrowed
            names = {f"{seat.name}-0" for seat in seats}
            with recorder.operation("fault", (), fault="removal m1", stage=None):
                with (
                    faults.pause(rig, seats[::2], rng),
                    faults.old_disk(rig, seats[1:2], rng),
                    faults.kill(rig, seats[3:], rng),
                ):
                    eventually(lambda: names.isdisjoint(rig.members()), 180, "their removal")
                    time.sleep(3)  # for writes that they miss
                rig.wait_healthy()
        finally:
            workload.stop()
        workload.finish()
        workload.eraser.search([seat.disk for seat in rig.seats()])
        found = rig.tracebacks()
        recorder.note("logs", tracebacks=len(found), first=found[:3])
    report = check(read_history(tmp_path / "history.jsonl"), single_faults=True)
    assert not report.violations, str(report)
