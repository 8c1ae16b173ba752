"""A cluster that is upgraded a machine at a time."""

import shutil
import signal

from tests.faults.rig import Rig
from tests.support.cluster import MEDOID, clean_env, eventually


class Upgrading(Rig):
    """Each process runs the earlier release until it is upgraded."""

    def __init__(self, folder, release, has_location):
        super().__init__(folder, isolated=False)
        self.release, self.upgraded, self._has_location = release, set(), has_location

    def upgrade(self, seats):
        """As a service manager restarts them."""
        for seat in seats:
            seat.process.send_signal(signal.SIGTERM)
        for seat in seats:
            seat.process.wait(90)
        self.upgraded.update(seats)
        self.start(seats)

    def _command(self, seat):
        command = super()._command(seat)
        if seat in self.upgraded:
            return command
        if not self._has_location and "--recovery" in command:
            del command[(at := command.index("--recovery")) : at + 2]
        return self.release.command + command[len(MEDOID) :]


def whole_machines(rig):
    return [rig.seats(machine=machine) for machine in ("m1", "m0", "m2", "m3")]


def lose_catalog_of(rig, keepsakes):
    rig.kill(rig.seats())
    for seat in rig.seats("etcd"):
        shutil.rmtree(seat.data)
    rig.start(rig.seats())
    eventually(lambda: keepsakes.processes_up() == len(rig.seats()), what="every process")


def reaching(urls, token, ca_file):
    return clean_env() | {"MEDOID_URL": ",".join(urls), "MEDOID_TOKEN": token, "MEDOID_CA": ca_file}
