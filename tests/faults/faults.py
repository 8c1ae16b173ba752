"""The faults. Each is a context manager on some seats: it strikes on entry, and lets go on exit."""

import contextlib
import functools
import re
import shutil
import signal
import socket
import subprocess
import time
from collections import defaultdict

import numpy as np

from medoid.client.transport import PATIENCE
from tests.faults import network
from tests.faults.late import HOLD
from tests.faults.rig import MACHINES, TAKEOVER_AFTER

_CALLS = "tcp dport 7400-7402"  # packets from a caller, as against replies to one
# How etcd stores a record: its key, and the revisions that created it and last changed it.
_RECORD = re.compile(rb"(/medoid/([a-z-]+)[ -~]*)\x10([\x80-\xff]*[\0-\x7f])\x18([\x80-\xff]*[\0-\x7f])\x20")


@contextlib.contextmanager
def kill(rig, seats, rng):
    rig.kill(seats)
    yield
    rig.start(seats)


@contextlib.contextmanager
def restart(rig, seats, rng):
    rig.kill(seats)
    rig.start(seats)
    yield


@contextlib.contextmanager
def pause(rig, seats, rng):
    rig.signal(seats, signal.SIGSTOP)
    yield
    rig.signal(seats, signal.SIGCONT)


@contextlib.contextmanager
def wipe(rig, seats, rng):
    with kill(rig, seats, rng):
        for seat in seats:
            shutil.rmtree(seat.data, ignore_errors=True)
        yield


def back_up(rig, seats):
    """Keep what the disks would hold after a crash now, for `old_disk`."""
    with pause(rig, seats, None):
        for seat in seats:
            if seat.data.exists():
                _replace(_backup(seat), seat.data)


@contextlib.contextmanager
def old_disk(rig, seats, rng):
    with kill(rig, seats, rng):
        for seat in seats:
            if seat.data.exists():
                _replace(seat.data, _backup(seat))
        yield


def _backup(seat):
    return seat.disk.with_name(f"old-{seat.name}")


def _replace(folder, source):
    shutil.rmtree(folder, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, folder], check=True)


@contextlib.contextmanager
def flip(rig, seats, rng):
    """Flip a bit in each of many files, under the running process."""
    for seat in seats:
        files = sorted(path for path in seat.data.rglob("*") if path.is_file())
        for path in rng.sample(files, min(len(files), rng.choice([3, 30, 300]))):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                # Logs and databases are mostly unused space, where a flip would test nothing.
                if len(used := np.flatnonzero(content := np.frombuffer(file.read(), np.uint8))):
                    at = used[rng.randrange(len(used))]
                    file.seek(at)
                    file.write(bytes([content[at] ^ 1 << rng.randrange(8)]))
    yield


@contextlib.contextmanager
def flip_offline(rig, seats, rng):
    with kill(rig, seats, rng), flip(rig, seats, rng):
        yield


@contextlib.contextmanager
def flip_records(rig, seats, rng):
    """In records of each kind, flip a bit of the key or of a revision. Their digests cover neither."""
    (seat,) = seats
    # The member may be starting afresh, because the last flips have just been found.
    with contextlib.suppress(FileNotFoundError), (seat.data / "member/snap/db").open("r+b") as file:
        kinds = defaultdict(list)
        for record in _RECORD.finditer(content := file.read()):
            kinds[record[2]].append(record)
        field = rng.choice([1, 3, 4])
        for records in kinds.values():
            for record in rng.sample(records, len(records) // 4 + 1):
                file.seek(at := rng.randrange(*record.span(field)))
                file.write(bytes([content[at] ^ 1 << rng.randrange(7)]))  # so the record still parses
    yield


@contextlib.contextmanager
def flip_records_offline(rig, seats, rng):
    with kill(rig, seats, rng), flip_records(rig, seats, rng):
        yield


@contextlib.contextmanager
def flip_records_blackout(rig, seats, rng):
    """The whole cluster restarts, so that no process remembers what the records were."""
    with kill(rig, rig.seats(), rng), flip_records(rig, seats, rng):
        yield


@contextlib.contextmanager
def full_disk(rig, seats, rng):
    with contextlib.ExitStack() as stack:
        for seat in seats:
            stack.enter_context(network.filled(seat.disk))
        yield


@contextlib.contextmanager
def late(rig, seats, rng):
    """Many requests of the seats and of the users also, or only, arrive up to a minute later."""
    switches = [rig.switch(seat.name) for seat in seats] + [rig.switch("users")]
    for switch in switches:
        switch.write_text(HOLD)
    yield
    for switch in switches:
        switch.write_text("")


def _cut(rig, seats, rng, *, out=None, back=None, link=False):
    """`out` and `back` match the packets to drop each way. Half the time, users still reach the seats."""
    inside = [seat.host for seat in seats]
    other = rng.choice([machine for machine in MACHINES if machine != seats[0].machine]) if link else None
    outside = [seat.host for seat in rig.seats(machine=other) if seat not in seats]
    if not link and rng.random() < 0.5:
        outside.append(network.CLIENT)
    flows = [(inside, outside, out), (outside, inside, back)]
    return network.dropping(*(flow for flow in flows if flow[2] is not None))


@contextlib.contextmanager
def replace_node(rig, seats, rng):
    """Add a node. Then drain an old one of its machine, and destroy that as soon as `drain` returns."""
    (old,) = seats
    new = next(seat for seat in rig.all_seats if seat.machine == old.machine and not seat.name)
    new.name = rig.new_name(new.machine)
    rig.start([new])
    yield
    rig.wait_healthy()
    back_up(rig, [new])
    rig.run("nodes", "drain", f"{old.name}-0")
    rig.kill([old])
    shutil.rmtree(old.data)
    rig.run("nodes", "remove", f"{old.name}-0")
    old.name = None


@contextlib.contextmanager
def relabel(rig, seats, rng):
    """A machine's nodes come back under another label."""
    with kill(rig, seats, rng):
        rack = f"-rack{rng.randrange(1000)}"
        for seat in rig.all_seats:
            if (seat.role, seat.machine) == ("node", seats[0].machine):
                seat.rack = rack
        yield


@contextlib.contextmanager
def twin(rig, seats, rng):
    """Another host runs a node of the same name, also while the first restarts."""
    (first,) = seats
    second = next(seat for seat in rig.all_seats if seat.machine == first.machine and not seat.name)
    second.name = first.name
    rig.start([second])
    with kill(rig, seats, rng):
        yield
    rig.kill([second])
    shutil.rmtree(second.data, ignore_errors=True)
    second.name = None


@contextlib.contextmanager
def retire_machine(rig, seats, rng):
    """All its nodes are drained, and destroyed as soon as `drain` returns. New ones take their ports."""
    names = [f"{seat.name}-0" for seat in seats]
    rig.run("nodes", "drain", *names)
    with wipe(rig, seats, rng):
        for seat in seats:
            seat.name = rig.new_name(seat.machine)
    yield
    rig.run("nodes", "remove", *names)


@contextlib.contextmanager
def unseat(rig, seats, rng):
    """An etcd machine stays away until the spare has its seat. Other faults may rightly prevent that."""
    (seat,) = seats
    with rng.choice([kill, pause, wipe])(rig, seats, rng):
        yield
        deadline = time.monotonic() + 5 * TAKEOVER_AFTER
        while rig.has_etcd_seat(seat) and time.monotonic() < deadline:
            time.sleep(0.2)


@contextlib.contextmanager
def move(rig, seats, rng):
    """A node comes back at another address, with its disk."""
    (seat,) = seats
    free = next(each for each in rig.all_seats if each.machine == seat.machine and not each.name)
    rig.kill(seats)
    for name in "host", "port", "enter":
        own, other = getattr(seat, name), getattr(free, name)
        setattr(seat, name, other)
        setattr(free, name, own)
    rig.start(seats)
    yield


@contextlib.contextmanager
def unmount(rig, seats, rng):
    """The recovery location is an empty folder, as a mount point is."""
    place = rig.folder / "recovery"
    hidden = place.rename(rig.folder / "recovery-away")
    place.mkdir(exist_ok=True)
    yield
    hidden.rename(place)  # it fails if anything was left in the mount point


def overload(rig, seats, rng):
    return rig.workload.rush(rng)


def flood(rig, seats, rng):
    """Through one coordinator, or through all."""
    return rig.workload.flood(rng.choice([rig.urls, [rng.choice(rig.urls)]]), rig.ca_file)


@contextlib.contextmanager
def slow_disk(rig, seats, rng):
    """Each sync takes 0.2 s more. It needs strace."""
    calls = "fsync,fdatasync"
    delay = ["-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=200000"]
    processes = [f"-p{process.pid}" for process in rig.signal(seats, signal.SIGCONT)]
    with subprocess.Popen(["strace", "-fqq", "-o", "/dev/null", *delay, *processes]) as tracer:
        try:
            yield
            assert tracer.poll() is None, "strace could not attach"
        finally:
            tracer.terminate()


@contextlib.contextmanager
def power_cut(rig, seats, rng):
    """All are killed, and the cluster must serve again before the seats come back."""
    others = [seat for seat in rig.seats() if seat not in seats]
    with kill(rig, seats, rng):
        with rig.workload.recorder.operation("nobody_listens", ()):
            rig.kill(others)
            rig.start(others)
            deadline = time.monotonic() + PATIENCE
            while not any(map(_listens, rig.seats("coordinator"))) and time.monotonic() < deadline:
                time.sleep(0.05)
        rig.run("token", "list")
        assert time.monotonic() < deadline, "it served again only after a user's patience had run out"
        yield


def blackout(rig, seats, rng):
    """All are killed at once."""
    return kill(rig, rig.seats(), rng)


@contextlib.contextmanager
def blackout_twice(rig, seats, rng):
    """The second comes while the cluster recovers from the first."""
    with restart(rig, rig.seats(), rng):
        while not any(map(_listens, rig.seats("node"))):
            time.sleep(0.05)
        time.sleep(rng.uniform(0, 4))
    with blackout(rig, seats, rng):
        yield


@contextlib.contextmanager
def blackout_wipe(rig, seats, rng):
    """The seats' disks do not survive it."""
    with blackout(rig, seats, rng):
        for seat in seats:
            shutil.rmtree(seat.data)
        yield


def _listens(seat):
    with socket.socket() as probe:
        return probe.connect_ex((seat.host, seat.port)) == 0


CUTS = {
    "cut": functools.partial(_cut, out="", back=""),
    "cut_link": functools.partial(_cut, out="", back="", link=True),
    "mute": functools.partial(_cut, out=""),
    "deaf": functools.partial(_cut, back=""),
    "cannot_call": functools.partial(_cut, out=_CALLS),
    "cannot_be_called": functools.partial(_cut, back=_CALLS),
}
FAULTS = CUTS | {
    fault.__name__: fault
    for fault in (
        kill,
        restart,
        pause,
        wipe,
        old_disk,
        flip,
        flip_offline,
        full_disk,
        replace_node,
        late,
        unseat,
    )
}
RENAMINGS = {fault.__name__: fault for fault in (relabel, twin, retire_machine)}
RECORD_FLIPS = {
    fault.__name__: fault for fault in (flip_records, flip_records_offline, flip_records_blackout)
}
STRAINS = {fault.__name__: fault for fault in (overload, flood, slow_disk, power_cut)}
BLACKOUTS = {fault.__name__: fault for fault in (blackout, blackout_twice, blackout_wipe)}
_OTHERS = {"lossy": functools.partial(_cut, out="numgen random mod 10 < 3"), "move": move, "unmount": unmount}
ON_REQUEST = STRAINS | RENAMINGS | RECORD_FLIPS | BLACKOUTS | _OTHERS
"""These are run only if they are asked for, and do not overlap with others."""
NEED_ISOLATION = {*CUTS, "full_disk", "lossy"}
LOSE_DATA = {"wipe", "old_disk", "flip", "flip_offline", "unseat", "blackout_wipe", *RECORD_FLIPS}
NEED_A_DISK = LOSE_DATA | {"full_disk", "slow_disk"}
