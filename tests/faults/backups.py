"""The catalog is backed up while the faults strike. In the end it is lost, and a kept backup restored."""

import random
import shutil
import threading

import medoid
from tests.faults.draws import draw_request
from tests.faults.user import until_done

_EVERY = 10  # seconds
_KEPT = 3


class Backups(threading.Thread):
    def __init__(self, rig, workload):
        super().__init__(daemon=True)
        self._rig, self._workload, self._ended = rig, workload, threading.Event()
        self._tries = []
        """For each: its operation, its file and the snapshots that it must hold. None if it failed."""

    def run(self):
        while not self._ended.wait(_EVERY):
            self._take()

    def stop(self):
        self._ended.set()
        self.join()
        if not any(self._tries):
            until_done(self._take)

    def _take(self):
        snapshots = self._workload.named_snapshots()
        self._tries.append(None)
        # A backup may rightly be refused while a machine is away.
        with self._workload.recorder.operation("backup", impatient=True) as reply:
            file = self._rig.folder / "disks" / f"backup-{reply['op']}.json"
            done = self._rig.run("catalog", "backup", file, "--keep", _KEPT, code=None)
            if done.returncode:
                raise (medoid.Unavailable if done.returncode == 3 else RuntimeError)(done.stderr)
            self._tries[-1] = reply["op"], file, snapshots
        return reply

    def restore(self, away):
        """The restored rows go into the history as a snapshot that was taken during the backup.

        The nodes `away` stay down, for the caller to start.
        """
        rig, workload, rng = self._rig, self._workload, random.Random(self._workload.seed)
        # A try that failed may have been kept all the same, in place of an earlier one.
        kept = list(filter(None, self._tries[-_KEPT:])) or list(filter(None, self._tries))[-1:]
        backup, file, snapshots = rng.choice(kept)
        rig.kill(rig.seats())
        for seat in rig.seats("etcd"):
            shutil.rmtree(seat.data)
        rig.start([seat for seat in rig.seats() if seat not in away])
        rig.wait_healthy(only_up=True, away=away)
        rig.run("catalog", "restore", file, "--with-tokens")
        workload.check_restored()
        restored = {}
        for shape in workload.shapes:
            user = workload.user(shape)
            name = until_done(lambda user=user: user.snapshot(as_of=backup))["snapshot"]
            restored[shape.name] = name
            earlier = [name for owner, name in snapshots if owner is shape]
            for each in name, earlier[-1], rng.choice(earlier):
                until_done(lambda user=user, each=each: user.export(each))
                until_done(lambda user=user, each=each: user.job(draw_request(rng, user.shape), each))
        workload.go_on(restored)
