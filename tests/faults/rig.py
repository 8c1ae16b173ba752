"""A cluster of four machines on one box, made of the foreground commands, each with a disk of its own."""

import contextlib
import itertools
import shutil
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import psutil

import medoid
from medoid.cli.launcher.planning import record
from medoid.cli.launcher.ports import choosing_ports
from medoid.client.discovery import connect
from medoid.client.layout import Home, Layout, Slot
from tests.faults import network, power
from tests.support.cluster import MEDOID, clean_env, run_medoid, start_server

MACHINES = ("m0", "m1", "m2", "m3")
NODES_EACH = 2
IN_A_RACK = 3
HEAL_LIMIT = 300
TAKEOVER_AFTER = 4


class NotHealed(Exception):
    pass


@dataclass(eq=False)
class Seat:
    """A place for one process. Each machine has a spare one, without a name, for a node that is added."""

    role: str
    machine: str
    name: str | None
    disk: Path
    host: str = "127.0.0.1"
    port: int = 7400
    enter: tuple = ()
    process: subprocess.Popen | None = None
    rack: str = ""
    """Added to its machine's label."""

    @property
    def data(self):
        return self.disk / "data"

    @property
    def address(self):
        return f"{self.host}:{self.port}"


class Rig:
    """With `isolated`, each process has its own network namespace and tmpfs; see `network`.

    With `postal`, the requests of nodes and coordinators can be held back; see `late`.
    With `wide`, coordinators and nodes act as they would in a large cluster; see `wide`.
    With `shrunk`, all act as they would on large data too; see `shrunk`.
    With `counted`, they take further short cuts, and count them; see `counted`.
    With `volatile`, a seat that is killed loses what it had not synced; see `power`. So does the recovery
    location, when the last coordinator is killed.
    With `spare`, the fourth machine has an etcd spare, which takes the seat of a member after a few seconds.
    With `racks`, each of the four is a rack of so many machines. A seat is then a machine, of two nodes
    or, in a large rack, of one.
    Each start of a node takes the next of the numbers of `cores`, and of the `kernels`.
    """

    def __init__(
        self,
        folder,
        isolated,
        postal=False,
        spare=False,
        wide=False,
        shrunk=False,
        counted=False,
        cores=(1,),
        kernels=("",),
        racks=0,
        volatile=False,
    ):
        self._racks, self._volatile, self.dead = racks, volatile, []
        self._nodes_each = NODES_EACH if racks <= IN_A_RACK else 1
        self.folder, self._home, self._postal, self._wide = folder, Home(folder), postal, wide
        self._shrunk, self._serials, self._cores = shrunk, itertools.count(), itertools.cycle(cores)
        self._kernels, self._counted = itertools.cycle(kernels), counted
        self.spares = []
        """etcd's, when the cluster was last asked."""
        (folder / "logs").mkdir(parents=True)
        places = [("etcd", machine, f"etcd-{machine}") for machine in MACHINES[: 3 + spare]]
        places += [("coordinator", machine, f"coordinator-{machine}") for machine in MACHINES[1:]]
        places += [("node", machine, self.new_name(machine)) for machine in MACHINES * (racks or NODES_EACH)]
        places += [("node", machine, None) for machine in MACHINES]
        self.all_seats = [Seat(*place, folder / "disks" / str(number)) for number, place in enumerate(places)]
        for seat in self.all_seats:
            seat.disk.mkdir(parents=True)
        self._isolate() if isolated else self._reserve_ports()
        hosts = sorted({seat.host for seat in self.all_seats})
        run_medoid("certs", folder / "certs", *hosts, env=clean_env())
        self.urls = [f"http{'s' * isolated}://{seat.address}" for seat in self.seats("coordinator")]
        self.token = (folder / "certs" / hosts[0] / "secret").read_text().strip()
        self.ca_file = str(folder / "certs" / "ca.pem")
        self._transport = connect(self.urls, self.token, self.ca_file)

    def _isolate(self):
        network.open_router()
        for number, seat in enumerate(self.all_seats):
            seat.host, seat.enter = network.attach(number, self.folder / "disks" / f"net-{number}")
            (power.make_disk if self._is_volatile(seat) else network.mount_disk)(seat.disk)
        if self._volatile:
            (self.folder / "recovery").mkdir()
            power.make_disk(self.folder / "recovery")

    def _is_volatile(self, seat):
        return self._volatile and seat.role != "coordinator"

    def _reserve_ports(self):
        with choosing_ports(self._home) as ports:
            for seat in self.all_seats:
                seat.port = ports.take(seat.role)
            record(self._home, Layout(slots=[Slot("", seat.role, "", seat.port) for seat in self.all_seats]))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(self.seats())
        self._home.record.unlink(missing_ok=True)
        shutil.rmtree(self.folder / "disks", ignore_errors=True)

    def switch(self, name):
        return self.folder / "disks" / f"post-{name}"

    def new_name(self, machine):
        return f"node-{machine}-{next(self._serials)}"

    def seats(self, role=None, machine=None):
        taken = [seat for seat in self.all_seats if seat.name]
        return [seat for seat in taken if role in (None, seat.role) and machine in (None, seat.machine)]

    def run(self, *args, **options):
        env = {"MEDOID_URL": ",".join(self.urls), "MEDOID_TOKEN": self.token, "MEDOID_CA": self.ca_file}
        return run_medoid(*args, env=clean_env() | env, timeout=HEAL_LIMIT, fresh=True, **options)

    def start(self, seats):
        """Start those that are not running, as a service manager would."""
        for seat in seats:
            if seat.process is None or seat.process.poll() is not None:
                if self._is_volatile(seat):  # what a fault has done to the disk must last
                    power.flush(seat.disk)
                with (self.folder / "logs" / f"{seat.name}.log").open("a") as log:
                    env = clean_env() | (
                        {"MEDOID_KERNEL": next(self._kernels)} if seat.role == "node" else {}
                    )
                    seat.process = start_server(self._command(seat), log, env)

    def _command(self, seat):
        members, coordinators = (
            ",".join(each.address for each in self.seats(role)) for role in ("etcd", "coordinator")
        )
        labels = ["--machine", seat.machine + seat.rack, "--name", seat.name]
        if self._racks and seat.role == "node":
            labels = ["--machine", seat.name, "--rack", seat.machine, "--count", self._nodes_each]
        own = {
            "etcd": ["--members", members, "--data-dir", seat.data, "--takeover-after", TAKEOVER_AFTER],
            "coordinator": ["--etcd", members, "--recovery", self.folder / "recovery", *labels],
            "node": ["--coordinators", coordinators, "--data-dir", seat.data, *labels],
        }[seat.role]
        if seat.role == "node":
            own += ["--cores", next(self._cores), "--memory", "2G"]
        place = ["--credentials", self.folder / "certs" / seat.host, "--host", seat.host, "--port", seat.port]
        program = MEDOID
        if self._counted and seat.role != "etcd":
            program = [sys.executable, "-m", "tests.faults.counted", self.switch(seat.name)]
        elif self._shrunk and seat.role != "etcd":
            program = [sys.executable, "-m", "tests.faults.shrunk", self.switch(seat.name)]
        elif self._wide and seat.role != "etcd":
            program = [sys.executable, "-m", "tests.faults.wide", self.switch(seat.name)]
        elif self._postal and seat.role != "etcd":
            program = [sys.executable, "-m", "tests.faults.late", self.switch(seat.name)]
        return list(map(str, [*seat.enter, *program, seat.role, *own, *place]))

    def signal(self, seats, number):
        """Signal the seats' processes with their children, and return them all."""
        running = [seat.process for seat in seats if seat.process and seat.process.poll() is None]
        parents = [psutil.Process(process.pid) for process in running]
        for parent in parents:
            parent.suspend()  # so that it starts no child meanwhile
        family = parents + [child for parent in parents for child in parent.children(recursive=True)]
        for process in family:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)
        return family

    def kill(self, seats):
        for process in self.signal(seats, signal.SIGKILL):
            with contextlib.suppress(psutil.NoSuchProcess):
                while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                    time.sleep(0.01)
        for seat in seats:
            if seat.process:
                seat.process.wait()
        disks = [seat.disk for seat in seats if self._is_volatile(seat)]
        if self._volatile and all(seat.process.poll() is not None for seat in self.seats("coordinator")):
            disks.append(self.folder / "recovery")
        power.fail(disks)

    def kill_for_good(self, seats):
        """With `racks`. They stay members, and the cluster counts as healed once it is safe without them."""
        self.kill(seats)
        for seat in seats:
            self.dead.append(seat.name)
            shutil.rmtree(seat.data)
            seat.name = None

    def wait_healthy(self, only_up=False, away=()):
        """Until the cluster says, twice in a row, that all is up and everything has all its copies."""
        deadline, streak = time.monotonic() + HEAL_LIMIT, 0
        while streak < 2:
            time.sleep(0.3)
            problems = self._problems(only_up, [seat for seat in self.seats() if seat not in away])
            streak = 0 if problems else streak + 1
            if problems and time.monotonic() > deadline:
                raise NotHealed(problems)

    def tracebacks(self):
        """The log lines that have one. The manual calls each a fault in medoid."""
        logs = sorted((self.folder / "logs").iterdir())
        return [line for log in logs for line in log.read_text().splitlines() if "Traceback" in line]

    def has_etcd_seat(self, seat):
        """True also if the cluster cannot say."""
        with contextlib.suppress(medoid.Unavailable):
            status = self._transport.call("GET", "/v1/status", query={"brief": True}, patience=2, limit=15)
            return any(
                each["url"].endswith(seat.address) and not each["spare"] for each in status["processes"]
            )
        return True

    def _problems(self, only_up, seats):
        if ended := {seat.name: code for seat in seats if (code := seat.process.poll()) is not None}:
            raise NotHealed(f"ended by themselves, with these codes: {ended}")
        try:
            status = self._transport.call("GET", "/v1/status", patience=2, limit=15)
        except medoid.Unavailable as error:
            return [str(error)]
        up = sum(process["up"] for process in status["processes"])
        self.spares = [each["url"] for each in status["processes"] if each["spare"]]
        well = up == len(seats) and (only_up or status["healthy"])
        if self._racks:
            well = up == len(seats) + (self._nodes_each - 1) * len(self.seats("node")) and status["safe"]
        return [] if well else [f"{up} up", *status["problems"]]
