"""`python -m tests.faults.counted SWITCH ARGUMENTS...` is `tests.faults.shrunk`, and reaches further.

A few thousand rows also go by pools, leave memos and are read in many blocks. A small import overlaps its
epochs, and gets second readers. No client can see most of that, so each server notes it in a file.
"""

import contextlib
import functools
import sys
from collections import Counter
from pathlib import Path
from unittest import mock

from medoid.coordinator.data.writes import sealer
from medoid.coordinator.jobs.run import Run
from medoid.coordinator.transfers.racing import Feed
from medoid.jobs.score import warm
from medoid.node.tasks.loading import Loader
from medoid.storage.live import Live
from medoid.tree.tuning import TUNING
from tests.faults import late, wide
from tests.faults.shrunk import shrunk
from tests.support.tuning import tuned

THRESHOLDS = {  # None may change a result, so the replay does without them.
    "jobs.score.warm._MANY_PICKS": 64,
    "jobs.score.warm._MUCH_WORK": 0,
    "kernels.unread.BLOCK_NUMBERS": 1 << 14,
    "coordinator.data.writes.sealer._LOOK_AHEAD": 0.002,
    "coordinator.data.writes.sealer._NEARLY_TWICE": -1,
    "coordinator.transfers.racing._LOOK_EVERY": 0.02,
}
EVENTS = {  # a function, and whether a call of it counts, from its result and its arguments
    "records recalled": (warm, "_recalled", lambda found, *_: found[0] is not None),
    "read by blocks": (Loader, "stream", lambda found, *_: found[1] is not None),
    "read from memory": (Live, "__init__", lambda _, live, *__, **___: len(live._matrix)),
    "second reader": (Feed, "_start", lambda _, feed, *__: len(feed._readers) > 1),
}
LATER_EVENTS = {  # the same, of coroutines
    "early picks": (Run, "picks", lambda picks, *_: picks is not None),
    "overlapping epoch": (sealer.Sealer, "_begin", lambda epoch, *_, after=None: epoch and after),
}


@contextlib.contextmanager
def with_pools():
    """It changes subsets, so the checker replays such a run with it."""
    with shrunk(), tuned(TUNING, pool_rows=700):
        yield


def counts_in(folder):
    return Counter((folder / "counts").read_text().splitlines())


def _noting(path, event, function, counts):
    def note(result, arguments, options):
        if counts(result, *arguments, **options):
            with path.open("a") as file:
                print(event, file=file)
        return result

    def call(*arguments, **options):
        return note(function(*arguments, **options), arguments, options)

    async def wait(*arguments, **options):
        return note(await function(*arguments, **options), arguments, options)

    return wait if event in LATER_EVENTS else call


def _one_part(next_epoch, collection, *more):
    return next_epoch(collection, *more)[: 1 if collection.stage_of else None]


@contextlib.contextmanager
def counting(path):
    with contextlib.ExitStack() as stack:
        for name, value in THRESHOLDS.items():
            stack.enter_context(mock.patch(f"medoid.{name}", value))
        stack.enter_context(
            mock.patch.object(sealer, "next_epoch", functools.partial(_one_part, sealer.next_epoch))
        )
        for event, (owner, name, counts) in (EVENTS | LATER_EVENTS).items():
            stack.enter_context(
                mock.patch.object(owner, name, _noting(path, event, getattr(owner, name), counts))
            )
        yield


if __name__ == "__main__":
    with with_pools(), wide.lowered(), counting(Path(sys.argv[1]).parents[1] / "counts"):
        late.main()
