"""A user who gives one name to one collection after another, and the same snapshot names to each."""

import dataclasses
import itertools

from tests.faults.draws import draw_numbers
from tests.faults.user import until_done


class Tenant:
    """In the history each life of the name is a collection of its own, which starts empty."""

    def __init__(self, workload, shape, patience=None):
        self._workload, self._shape, self._patience = workload, shape, patience
        self._lives = itertools.count()
        self._user = None

    def _next_life(self):
        """Drop the last collection, and create the next."""
        if self._user:
            until_done(self._user.drop)
        shape = dataclasses.replace(self._shape, name=f"{self._shape.name}#{next(self._lives)}")
        self._workload.recorder.note("collection", shape=dataclasses.asdict(shape))
        self._user = self._workload.user(shape, patience=self._patience)
        until_done(self._user.create)
        return self._user

    def live(self, rng):
        """Fill, change and read back a new collection."""
        user, names = self._next_life(), (f"v{number}" for number in itertools.count())
        shape = user.shape
        half = shape.rows // 2
        user.import_files([list(range(half)), list(range(half, shape.rows))])
        taken = []
        for _ in range(rng.choice([1, 2])):
            for _ in range(rng.randint(1, 4)):
                self._workload.write(rng, user)
            if rng.random() < 0.4:
                user.import_files([draw_numbers(rng, shape)])
            name = until_done(lambda: user.snapshot(next(names)))["snapshot"]
            until_done(lambda name=name: user.export(name))
            taken.append(name)
        request, _ = user.answered(rng, name := rng.choice(taken))
        until_done(lambda: user.job(request, name, recompute=True))
        if rng.random() < 0.5:
            user.delete_snapshot(name, may_be_busy=True)
        until_done(user.listing)
