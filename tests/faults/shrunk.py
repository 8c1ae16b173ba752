"""`python -m tests.faults.shrunk SWITCH ARGUMENTS...` is `tests.faults.wide`, as if the data were large too.

Some routes are taken only by millions of rows. With these numbers a few thousand take them. Subsets do
change, so the checker replays such a run with the same numbers.
"""

import contextlib
from unittest import mock

from medoid.greedy import settle
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.jobs.options import avoid
from medoid.tree import merge
from medoid.tree.costs import Costs
from medoid.tree.tuning import TUNING
from tests.faults import late, wide
from tests.support.tuning import tuned


@contextlib.contextmanager
def shrunk():
    with (
        tuned(
            TUNING,
            whole_rows=1500,
            flat_rows=5000,
            candidates_per_pick=(4, 6),
            least_candidates=400,
            rows_per_pick=(15, 80),
            small_rows=3000,
            rows=(2000, 16_000),
            judge_rows=1024,
            challenged_picks=10,
            first_rows=(48, 512),
            challengers=(8, 128),
            spare_challengers=(8, 128),
            challenged_rows=(80, 1500),
        ),
        tuned(GREEDY, exact_pairs=1 << 16, least_pairs=1 << 22, least_rows=4096, few_picks=30),
        mock.patch("medoid.jobs.dedup.plan.REGION_ROWS", 128),
        mock.patch("medoid.jobs.downsample.plan.REGION_ROWS", 128),
        mock.patch("medoid.jobs.regions.numbering._RANGE_ROWS", 1000),
        mock.patch.object(settle, "_MOST_EDGES", 100_000),
        mock.patch.object(merge, "_MOST_EDGES", 100_000),
        mock.patch.object(Costs, "room", lambda _, picks: max(1500, 2 * picks)),
        mock.patch.object(Costs, "most_visits", lambda _, rows, *__: rows % 2 * 10**9),
        mock.patch.object(
            avoid, "is_dear", lambda _, inputs, rows: "avoided" in inputs.pulled and rows > 2000
        ),
    ):
        yield


if __name__ == "__main__":
    with shrunk(), wide.lowered():
        late.main()
