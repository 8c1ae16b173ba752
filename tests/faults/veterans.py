"""The regulars, among purges. Tokens are revoked while their jobs run, and they go on after a restore."""

import random
import time

import medoid
from tests.faults import model
from tests.faults.regulars import PLAIN, Regulars, Verdicts
from tests.faults.user import JOB_LIMIT, ending_of, outcome, until_done


class Veterans(Regulars):
    def start(self):
        super().start()
        self._start_keepers()
        self._lender = self.user(self._daily, patience=JOB_LIMIT)
        self._lent = Verdicts(self._lender, self._access, f"{self._daily.name}-lent")
        self._spawn(self._lend, random.Random(f"{self.seed}/lender"))

    def _lend(self, rng):
        user = self._lender
        self._lent.judge(saved=())
        for _ in self._turns(rng, lambda turn: turn < 1):
            self._request = PLAIN | {"k": 150, "seed": rng.randrange(1000)}
            earlier = until_done(lambda: self._job(user, self._request))["job"]
            self._request |= {"refresh": user.last_result.to_json()}
            self._refresh_and_revoke(rng, earlier)
            user.expect("a revoked update changes all or nothing", True, lambda: self._update_and_revoke(rng))

    def _revoking(self, rng, submit):
        """Revoke a job's token while it runs. Returns the job unless that cancels it, and the collection."""
        lent = self._access.issue(self._daily.team, "write", patience=JOB_LIMIT)
        rows = self._access.client_with(lent["token"], patience=JOB_LIMIT).collection(self._daily.name)
        job = self._lender.client.job(submit(rows).id)
        time.sleep(rng.expovariate(1 / 2))
        self._lender.expect("a token is revoked", True, lambda: self._access.revoke(lent["id"]))
        try:
            outcome(job, None)
        except medoid.Cancelled:
            return None, rows
        return job, rows

    def _refresh_and_revoke(self, rng, earlier):
        user = self._lender
        self.observe(user, taken := until_done(user.snapshot))
        asked = {"refresh": earlier, "snapshot": taken["snapshot"]}
        job, revoked = self._revoking(rng, lambda rows: rows.submit(**asked))
        job = job or user.collection.submit(**asked)
        until_done(lambda: user.read_again(job.id, self._request, taken["snapshot"]))
        guests = self._access.client("guests", patience=JOB_LIMIT).collection(self._daily.name)
        user.expect(
            "a revoked token, or another team's, refreshes no job",
            ["Unauthorized", "Forbidden"],
            lambda: [ending_of(lambda rows=rows: rows.submit(**asked)) for rows in (revoked, guests)],
        )

    def _update_and_revoke(self, rng):
        before = self._lent.entries(name := self._lent.unique)
        job, _ = self._revoking(rng, lambda rows: rows.submit_dedup(update=name))
        return self._lent.is_covered(job) if job else self._lent.entries(name).equals(before)

    def go_on(self, snapshots):
        """The earlier result, and the nodes' memos, are mostly of rows that the restore has undone.

        The writes are left out of the history, since the restore has broken its order.
        """
        user, shape = self.user(self._daily), self._daily
        until_done(lambda: user.job(self._request, snapshots[shape.name], recompute=True, asks_early=True))
        rng, owners = random.Random(self.seed), (shape.name, f"{shape.name}-lent")
        for version in 1, 2:
            numbers = rng.sample(range(model.PERMANENT, 2 * shape.rows), 400)
            user.collection.insert(user.table(shape.make(numbers[:300], version)))
            user.collection.delete(shape.ids(numbers[300:]))
            saved = [each.name for each in user.client.collections()]
            for prefix in owners:
                Verdicts(user, self._access, prefix).judge(saved)
