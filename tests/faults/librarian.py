"""A user who keeps, reads again, cancels and deletes jobs, and lends out tokens and revokes them."""

import contextlib
import dataclasses

import medoid
from tests.faults.user import JOB_LIMIT, ending_of, until_done

_SHELF = 3  # jobs that stay kept


class Librarian:
    """The only one of its team, so it knows which jobs must be kept."""

    def __init__(self, workload, access, shape):
        self._workload, self._access, self._shape = workload, access, shape
        access.admit(shape.team, "write")
        # A call that was given up could rightly take effect after the next, so none is.
        self._user = workload.user(shape, patience=JOB_LIMIT)
        self._kept, self._deleted, self._revoked = [], [], []

    def prepare(self):
        self._workload.recorder.note("collection", shape=dataclasses.asdict(self._shape))
        until_done(self._user.create)
        until_done(lambda: self._user.insert(list(range(self._shape.rows)), loading=True))

    def live(self, rng):
        user = self._user
        self._workload.write(rng, user)
        snapshot = until_done(user.snapshot)["snapshot"]
        until_done(lambda: user.export(snapshot))
        request, _ = user.answered(rng, snapshot)
        until_done(lambda: user.cancel(request, snapshot, after=rng.expovariate(20)))
        for recompute in (False, True):
            job = until_done(lambda recompute=recompute: user.job(request, snapshot, recompute))["job"]
        self._expect("a job is kept", True, lambda: user.client.job(job).keep().kept)
        self._kept.append((job, request, snapshot))
        if len(self._kept) > _SHELF:
            self._discard(*self._kept.pop(rng.randrange(_SHELF)))
        self.review(rng.sample(self._kept, 1))
        self._lend(rng)

    def review(self, jobs=None):
        """Without `jobs`, all that are kept."""
        user = self._user
        self._expect(
            "just these jobs are kept",
            sorted(job for job, _, _ in self._kept),
            lambda: sorted(info.job for info in user.client.jobs(kept=True)),
        )
        for job, request, snapshot in jobs or self._kept:
            self._expect(
                "a kept job's snapshot cannot be deleted",
                "Conflict",
                lambda snapshot=snapshot: ending_of(user.collection.delete_snapshot, snapshot),
            )
            until_done(lambda kept=(job, request, snapshot): user.read_again(*kept))

    def check_restored(self):
        def endings():
            return list({ending_of(self._access.client_with(token).collections) for token in self._revoked})

        self._expect("a revoked token stays so after a restore", ["Unauthorized"], endings)

    def _discard(self, job, _, snapshot):
        user = self._user
        self._expect("a kept job can be deleted", None, lambda: user.client.job(job).delete())
        until_done(lambda: user.delete_snapshot(snapshot, may_be_busy=True))
        self._deleted.append(job)
        for gone in self._deleted[-1], self._deleted[len(self._deleted) // 2]:
            self._expect(
                "a deleted job is gone", "NotFound", lambda gone=gone: ending_of(user.client.job, gone)
            )

    def _lend(self, rng):
        """A coordinator that is away, or cannot be sure, may say nothing."""
        lent = self._access.issue("guests", "read", patience=JOB_LIMIT)

        def endings(token):
            found = set()
            for client in self._access.each_door(token):
                with contextlib.suppress(medoid.Unavailable):
                    found.add(ending_of(client.collections))
            return found

        self._expect("no coordinator rejects a new token", [], lambda: list(endings(lent["token"]) - {None}))
        self._expect("a token is revoked", True, lambda: self._access.revoke(lent["id"]))
        self._revoked.append(lent["token"])
        for token in lent["token"], rng.choice(self._revoked):
            self._expect(
                "no coordinator accepts a revoked token",
                [],
                lambda token=token: list(endings(token) - {"Unauthorized"}),
            )

    def _expect(self, claim, expected, look):
        until_done(lambda: self._user.expect(claim, expected, look))
