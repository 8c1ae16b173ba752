"""Several teams use a cluster at once, and all that they send and get is recorded.

    python -m tests.faults.workload history.jsonl --seconds 600
    python -m tests.faults.checker history.jsonl

It finds the cluster as `medoid` does, and needs an admin's token to make the teams' tokens. After the time is
up, or on SIGTERM, it reads everything back, for which the cluster must become whole within --settle seconds.
"""

import argparse
import contextlib
import dataclasses
import random
import secrets
import signal
import threading
import time
from pathlib import Path

from tests.faults import model
from tests.faults.draws import draw_numbers, draw_request
from tests.faults.eraser import Eraser
from tests.faults.flood import flooding
from tests.faults.history import Recorder
from tests.faults.late import users_post
from tests.faults.librarian import Librarian
from tests.faults.tenant import Tenant
from tests.faults.user import Access, User, until_done

_REREAD = 6  # old snapshots, and as many old jobs, that each collection answers for again at the end
_GROW_EVERY = 1.0  # seconds; a hundredfold then takes about three minutes


class Workload:
    ERASER = Eraser

    def __init__(self, recorder, access, *, seed=0, scale=1.0, pace=1.0, extremes=False):
        self.recorder, self.seed, self.pace = recorder, seed, pace
        self._prefix = f"check-{secrets.token_hex(3)}"
        self.shapes = model.shapes(self._prefix, scale, extremes)
        self._access = access
        self._stop = threading.Event()
        self._threads, self._librarian = [], None
        self._seen = {shape.name: {} for shape in self.shapes}  # snapshot: whether its rows are recorded
        self._jobs = {shape.name: [] for shape in self.shapes}

    def user(self, shape, team=None, patience=None, kind=None):
        return (kind or User)(self.recorder, shape, self._access, team or shape.team, patience)

    def tenant(self, number, patience=None):
        return Tenant(self, model.reused_shape(f"{self._prefix}-reused-{number}"), patience)

    def prepare(self):
        for team, role in ({shape.team: "write" for shape in self.shapes} | {"guests": "read"}).items():
            self._access.admit(team, role)
        for shape in self.shapes:
            self.recorder.note("collection", shape=dataclasses.asdict(shape))
            user = self.user(shape)
            until_done(user.create)
            for start in range(0, shape.rows, 5000):
                numbers = list(range(start, min(start + 5000, shape.rows)))
                until_done(lambda: user.insert(numbers, loading=True), time.monotonic() + 300)  # noqa: B023
            self.observe(user, until_done(user.snapshot, time.monotonic() + 300))

    def start(self, writers=5, readers=3):
        # Writers who give up early leave writes whose outcome nobody knows.
        roles = [(self.write, None, None)] * writers + [(self.write, None, 0.3)] * 2
        roles += [(self.read, None, None)] * (readers - 1) + [(self.read, "guests", None)]
        roles += [(self.keep_snapshots, None, None), (self.archive, "guests", None)]
        self._start_keepers()
        for number, role in enumerate(roles):
            self._spawn(self._act, number, *role)
        for number, patience in enumerate([None, 0.3]):
            self._spawn(self._reuse, number, patience)
        for shape in (shape for shape in self.shapes if shape.grows_to):
            self._spawn(self._grow, shape)

    def _start_keepers(self):
        """The users who purge, keep jobs and revoke tokens."""
        self.eraser = self.ERASER(self, model.reused_shape(f"{self._prefix}-purged"))
        self.eraser.prepare()
        shelf = dataclasses.replace(
            model.reused_shape(f"{self._prefix}-kept"), team=f"{self._prefix}-library"
        )
        self._librarian = Librarian(self, self._access, shelf)
        self._librarian.prepare()
        self._spawn(self._repeat, self.eraser, "eraser")
        self._spawn(self._repeat, self._librarian, "librarian")

    def _spawn(self, life, *arguments):
        """A user who dies would leave its promises unchecked, so that goes into the history."""

        def live():
            with self.recorder.operation("user"):
                life(*arguments)

        self._threads.append(threading.Thread(target=live, daemon=True))
        self._threads[-1].start()

    @contextlib.contextmanager
    def rush(self, rng, callers=300):
        """So many more users write a few rows each, with no rest, until the block ends."""
        ended = threading.Event()

        def hurry(rng):
            (shape,) = rng.choices(self.shapes, [each.traffic * (not each.planted) for each in self.shapes])
            user = self.user(shape)
            while not ended.is_set():
                user.insert(draw_numbers(rng, shape)[:3])

        for _ in range(callers):
            self._spawn(hurry, random.Random(rng.random()))
        try:
            yield
        finally:
            ended.set()

    def add_flooded(self):
        """Before `prepare`: a collection for `flood`, whose team has no other user."""
        self.flooded = model.Shape(f"{self._prefix}-flooded", "crowd", 2 * model.PERMANENT, 8, 4, traffic=0)
        self.shapes.append(self.flooded)
        self._seen[self.flooded.name], self._jobs[self.flooded.name] = {}, []

    def flood(self, urls, ca_file):
        return flooding(self.recorder, self.flooded, urls, self._access.token(self.flooded.team), ca_file)

    def is_stopping(self):
        return self._stop.is_set()

    def stop(self):
        self._stop.set()
        for thread in self._threads:
            thread.join()

    def finish(self, settle=300):
        """Stop, and read back the last state, some old ones, and every snapshot that is not yet recorded."""
        self.stop()
        deadline, rng = time.monotonic() + settle, random.Random(self.seed)
        for shape in self.shapes:
            self._read_back(self.user(shape), rng, deadline)
        if self._librarian:
            self._librarian.review()
        self.recorder.note("finished")

    def check_restored(self):
        """What a restore must not bring back."""
        self.eraser.check_restored()
        self._librarian.check_restored()

    def go_on(self, snapshots):
        """What further users do after a restore, given each collection's first snapshot since."""

    def named_snapshots(self):
        """Those that have been read, and that nobody deletes."""
        return [
            (shape, name)
            for shape in self.shapes
            for name, read in list(self._seen[shape.name].items())
            if read
        ]

    def _read_back(self, user, rng, deadline):
        seen, jobs = self._seen[user.shape.name], self._jobs[user.shape.name]
        if not user.shape.planted:
            until_done(lambda: user.insert([0]), deadline)
        last = until_done(user.snapshot, deadline)["snapshot"]
        old = [next(iter(seen)), *rng.sample(list(seen), min(_REREAD, len(seen)))]
        for name in [last, *old, *(name for name, recorded in seen.items() if not recorded)]:
            until_done(lambda name=name: user.export(name), deadline)
        user.export_files(last)
        again = [(user.answered(rng, last)[0], last)] * 2 + rng.sample(jobs, min(_REREAD, len(jobs)))
        for job in again:
            until_done(lambda job=job: user.job(*job, recompute=True), deadline)

    def observe(self, user, reply):
        """Record the rows of the snapshot that a reply names, unless that is done."""
        seen = self._seen[user.shape.name]
        if "error" not in reply and not seen.setdefault(reply["snapshot"], False):
            seen[reply["snapshot"]] |= "error" not in user.export(reply["snapshot"])

    def _act(self, number, act, team, patience):
        rng = random.Random(f"{self.seed}/{number}")
        users = [self.user(shape, team, patience) for shape in self.shapes]
        while not self._stop.is_set():
            (user,) = rng.choices(users, [shape.traffic for shape in self.shapes])
            rest = act(rng, user)
            # Bursts and lulls: most steps follow at once.
            self._stop.wait(rng.expovariate(self.pace / rest) * (0.2 if rng.random() < 0.7 else 2.9))

    def _grow(self, shape):
        """By a steady percentage, so that the splits are spread evenly over the faults."""
        user, first = self.user(shape), 2 * shape.rows
        while first < shape.grows_to + shape.rows and not self._stop.wait(_GROW_EVERY / self.pace):
            numbers = list(range(first, first + first // 40))
            first += len(numbers) * ("error" not in user.insert(numbers))

    def _reuse(self, number, patience):
        rng, tenant = random.Random(f"{self.seed}/tenant {number}"), self.tenant(number, patience)
        while not self._stop.wait(rng.expovariate(self.pace)):
            tenant.live(rng)

    def _repeat(self, who, name):
        rng = random.Random(f"{self.seed}/{name}")
        who.live(rng)
        while not self._stop.wait(rng.uniform(3, 6) / self.pace):
            who.live(rng)

    def write(self, rng, user):
        """One step of a user, like those below. Each returns the mean rest to take after it."""
        if not user.shape.planted:
            numbers = draw_numbers(rng, user.shape)
            if rng.random() < 0.75:
                user.insert(numbers)
            elif numbers := [number for number in numbers if number >= model.PERMANENT]:
                user.delete(numbers, find_snapshots=rng.random() < 0.05)
        return 0.3

    def read(self, rng, user):
        jobs, chance = self._jobs[user.shape.name], rng.random()
        if jobs and chance < 0.3:
            user.job(*rng.choice(jobs), recompute=rng.random() < 0.8)
            return 0.5
        snapshot = rng.choice(list(self._seen[user.shape.name])) if chance < 0.55 else None
        request = draw_request(rng, user.shape)
        if "snapshot" in (reply := user.job(request, snapshot)):
            self.observe(user, reply)
            jobs.append((request, reply["snapshot"]))
        return 0.5

    def keep_snapshots(self, rng, user):
        reply = user.snapshot()
        if "error" in reply or rng.random() < 0.5:
            self.observe(user, reply)
        elif "error" in user.export(reply["snapshot"]):
            self._seen[user.shape.name][reply["snapshot"]] = False
        else:
            # Deleted snapshots give the garbage collector work, next to files that others still need.
            user.delete_snapshot(reply["snapshot"])
        return 1.0

    def archive(self, rng, user):
        """Old snapshots too, whose partitions may have split since."""
        recorded = [name for name, is_recorded in self._seen[user.shape.name].copy().items() if is_recorded]
        if recorded:
            user.export_files(
                rng.choice([recorded[-1], rng.choice(recorded)]), interrupted=rng.random() < 0.3
            )
        return 2.0


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("history")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--settle", type=float, default=300)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies the collections' sizes")
    parser.add_argument("--pace", type=float, default=1.0, help="divides the users' rests")
    parser.add_argument("--extremes", action="store_true", help="add long vectors and many partitions")
    parser.add_argument("--late", type=Path, help="a file; while it says 'hold', users' requests come late")
    args = parser.parse_args()
    recorder, ended = Recorder(args.history), threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: ended.set())
    options = {"seed": args.seed, "scale": args.scale, "pace": args.pace, "extremes": args.extremes}
    workload = Workload(recorder, Access(), **options)
    workload.prepare()
    workload.start()
    print("running", flush=True)
    with users_post(args.late, recorder) if args.late else contextlib.nullcontext():
        ended.wait(args.seconds)
    workload.finish(args.settle)
    workload.eraser.search([])  # the disks are out of reach, but every purge must end
    print("finished", flush=True)


if __name__ == "__main__":
    main()
