"""One run: a fresh cluster, the workload, and one seed's faults. It leaves history.jsonl and logs/.

python -m tests.faults.run FOLDER --seed 1 --faults 20 [--kinds kill,pause] [--overlap]
"""

import argparse
import contextlib
import itertools
import math
import os
import random
import signal
import sys
import threading
import time
from pathlib import Path

from medoid.kernels._native import KERNELS
from tests.faults import network, power
from tests.faults.backups import Backups
from tests.faults.corpus import Corpus
from tests.faults.draws import tight_capacity
from tests.faults.faults import FAULTS, NEED_ISOLATION, ON_REQUEST, RENAMINGS, back_up
from tests.faults.governor import Governed
from tests.faults.history import Recorder
from tests.faults.late import FLUSH, users_post
from tests.faults.regulars import Regulars
from tests.faults.rig import IN_A_RACK, MACHINES, Rig
from tests.faults.rivals import Rivals
from tests.faults.savers import Savers
from tests.faults.schedule import draw_schedule
from tests.faults.user import Access
from tests.faults.veterans import Veterans
from tests.faults.workload import Workload

WORKLOADS = {kind.__name__.lower(): kind for kind in (Corpus, Governed, Veterans, Regulars, Savers, Rivals)}
PROBE_K = 500
CORES = 1, 2, 1, 3, 1, 4, 2
"""So a task that is run again, or replayed on one thread, mostly has another number of threads."""


class Probe(threading.Thread):
    """A snapshot or a three-round job, which tells when it has reached a given moment."""

    def __init__(self, workload, moment, rng):
        super().__init__(daemon=True)
        self._workload, self._moment, self._rng = workload, moment, random.Random(rng.random())
        self._user = workload.user(workload.shapes[0])
        self._reached = threading.Event()
        self.stage = None
        """What the probe is doing, as far as a user can see."""

    def reach(self):
        self.start()
        self._reached.wait()

    def run(self):
        try:
            reply = self._seal() if self._moment == "seal" else self._job()
        finally:
            self.stage = None
            self._reached.set()
        self._workload.observe(self._user, reply)

    def _seal(self):
        """A seal shows no stages. So time one, and strike at a random point of the next."""
        seconds = 0.0
        for timed in (True, False):
            self._user.insert(self._rng.sample(range(2 * self._user.shape.rows), 300))
            if not timed:
                self.stage = "seal"
                threading.Timer(self._rng.random() * seconds, self._reached.set).start()
            began = time.monotonic()
            reply = self._user.snapshot()
            seconds = time.monotonic() - began
            if timed:
                self._workload.observe(self._user, reply)
        return reply

    def _job(self):
        request = {
            "objective": "cosine",
            "k": PROBE_K,
            "seed": self._rng.randrange(1000),
            "routing": self._rng.choice(["hash", "region"]),
            "merge_capacity": tight_capacity(self._user.shape, PROBE_K),
        }
        return self._user.job(request, recompute=True, progress=self._watch)

    def _watch(self, info):
        self.stage = current_stage(info)
        if has_reached(info, self._moment):
            self._reached.set()


def current_stage(info):
    unfinished = (stage.name for stage in info.trace if stage.done < stage.tasks)
    return next(unfinished, None) if info.state == "running" else None


def has_reached(info, name):
    return current_stage(info) == name or any(stage.name == name and stage.done for stage in info.trace)


def take_step(rig, workload, step, rng):
    for strike in step.strikes:
        if strike.kind == "old_disk" and rng.random() < 0.5:  # seconds old; else from some time before
            back_up(rig, strike.seats(rig))
            time.sleep(1)
    spares, probe = rig.spares, Probe(workload, step.moment, rng)
    probe.reach()
    with contextlib.ExitStack() as records:
        with contextlib.ExitStack() as faults:
            for strike in step.strikes:
                seats = strike.seats(rig)
                fields = {"fault": str(strike), "seats": [seat.name for seat in seats], "stage": probe.stage}
                records.enter_context(workload.recorder.operation("fault", (), held=step.seconds, **fields))
                faults.enter_context(
                    (FAULTS | ON_REQUEST)[strike.kind](rig, seats, random.Random(rng.random()))
                )
                time.sleep(step.seconds / len(step.strikes))
        rig.wait_healthy()
    if rig.spares != spares:
        workload.recorder.note("seat_change", spares=rig.spares)
    probe.join()


def restore(rig, workload, backups, steps, args):
    """Every other one is made without a machine's nodes. If one has damaged disks, it is that one."""
    rotting = (strike.machine for step in steps for strike in step.strikes if strike.kind.startswith("flip"))
    away = rig.seats("node", next(rotting, MACHINES[0])) * (args.seed // 8 % 2)
    backups.restore(away)
    if not args.quick:
        workload.eraser.purge_after_restore([f"{seat.name}-0" for seat in away])
    rig.start(away)
    rig.wait_healthy()
    if not args.quick:
        workload.eraser.search([seat.disk for seat in rig.seats()])


def run(args, steps):
    folder, seed, kinds = args.folder.resolve(), args.seed, {s.kind for step in steps for s in step.strikes}
    modes = {
        "postal": "late" in kinds,
        "spare": bool({"unseat", "power_cut"} & kinds),
        "wide": args.wide,
        "shrunk": args.shrunk,
        "counted": args.regulars or args.veterans,
        "racks": args.racks * args.in_a_rack,
        "volatile": args.volatile,
    }
    with Rig(folder, args.inside, cores=CORES, kernels=KERNELS[:-1] or KERNELS, **modes) as rig:
        rig.start(rig.seats())
        rig.wait_healthy()
        recorder = Recorder(folder / "history.jsonl")
        if args.shrunk or modes["counted"]:
            recorder.note("shrunk", pools=modes["counted"])
        access = Access(rig.urls, rig.token, rig.ca_file)
        options = {"seed": seed, "scale": args.scale, "pace": args.pace, "extremes": args.extremes}
        if kind := next((kind for name, kind in WORKLOADS.items() if getattr(args, name)), None):
            workload = kind(recorder, access, folder / "disks/location", **options)
        else:
            workload = Workload(recorder, access, **options)
        if "flood" in kinds:
            workload.add_flooded()
        rig.workload = workload
        workload.prepare()
        back_up(rig, rig.seats())
        rig.wait_healthy()
        workload.start()
        rng, backups = random.Random(f"faults {seed}"), Backups(rig, workload)
        if args.racks and args.dead >= 2:
            rig.kill_for_good([rig.seats("node", rack)[-1] for rack in rng.sample(MACHINES, 2)])
            rig.wait_healthy()
        while args.racks and len(rig.dead) < args.dead:
            rig.kill_for_good([max((rig.seats("node", rack) for rack in MACHINES), key=len)[-1]])
            rig.wait_healthy()
        if args.restore:
            backups.start()
        with users_post(rig.switch("users"), recorder):
            for step in itertools.takewhile(lambda _: recorder.now() < args.seconds, steps):
                print(f"{recorder.now():7.1f} {step.moment}: {', '.join(map(str, step.strikes))}", flush=True)
                take_step(rig, workload, step, rng)
            if args.restore:
                backups.stop()
            for seat in rig.seats():
                rig.switch(seat.name).write_text(FLUSH)
        if rig.dead:  # purges wait for them
            rig.run("nodes", "remove", *rig.dead)
        workload.finish()
        if not args.quick and not (args.restore and seed % 2):  # else the last purges are left unfinished
            workload.eraser.search([seat.disk for seat in rig.seats()])
        if args.restore:
            restore(rig, workload, backups, steps, args)
        found = rig.tracebacks()
        recorder.note("logs", tracebacks=len(found), first=found[:3])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--faults", type=int, default=30)
    parser.add_argument("--seconds", type=float, default=math.inf, help="start no fault after this time")
    parser.add_argument("--kinds", default=",".join(FAULTS), help="default: %(default)s")
    parser.add_argument("--overlap", action="store_true", help="strike several machines at once")
    parser.add_argument("--restore", action="store_true", help="take backups, and end by restoring one")
    parser.add_argument("--racks", action="store_true", help="strike racks, with two machines dead for good")
    parser.add_argument("--in-a-rack", type=int, default=IN_A_RACK, help="machines; from 13, jobs use a grid")
    parser.add_argument("--dead", type=int, default=2, help="with --racks; each further one once all is safe")
    parser.add_argument("--corpus", action="store_true", help="add annotations, verdicts and transfers")
    parser.add_argument("--governed", action="store_true", help="add revocations, and purges beside imports")
    parser.add_argument("--rivals", action="store_true", help="add imports that overlap, stop and resume")
    parser.add_argument("--regulars", action="store_true", help="add refreshes, outside sets and updates")
    parser.add_argument("--veterans", action="store_true", help="--regulars, with revocations and purges")
    parser.add_argument("--savers", action="store_true", help="only write, import, purge and revoke")
    parser.add_argument("--volatile", action="store_true", help="each kill drops the unsynced writes")
    parser.add_argument("--wide", action="store_true", help="drive jobs as in a large cluster")
    parser.add_argument("--shrunk", action="store_true", help="--wide, and plan jobs as on large data")
    parser.add_argument("--hold", type=float, default=0, help="seconds for each step; default: 0.3 to 12")
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies the collections' sizes")
    parser.add_argument("--pace", type=float, default=1.0, help="divides the users' rests")
    parser.add_argument("--extremes", action="store_true", help="add long vectors and many partitions")
    parser.add_argument(
        "--quick", action="store_true", help="do not wait to search the disks for purged rows"
    )
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    kinds = args.kinds.split(",")
    if args.regulars and (args.restore or not args.quick):
        parser.error("--regulars has no user who purges, so it needs --quick, and goes with no restore")
    if args.racks and (args.restore or {"replace_node", *RENAMINGS}.intersection(kinds)):
        parser.error("--racks goes with no restore, and with no --kinds that replace or rename nodes")
    if args.volatile and ({"full_disk", "unmount"}.intersection(kinds) or not power.can_fail()):
        parser.error("--volatile needs root, loop devices and ext4, and goes with no full_disk or unmount")
    if (args.racks or args.volatile or NEED_ISOLATION.intersection(kinds)) and not args.inside:
        if not network.can_isolate():
            parser.error("cuts and full disks need root, namespaces, ip and nft; choose other --kinds")
        os.execvp(
            "unshare", network.isolated([sys.executable, "-m", __spec__.name, *sys.argv[1:], "--inside"])
        )
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    run(args, draw_schedule(args.seed, args.faults, kinds, args.overlap, args.hold))


if __name__ == "__main__":
    main()
