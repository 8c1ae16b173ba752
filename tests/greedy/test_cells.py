"""Which cells a search visits."""

import numpy as np
import pytest

from medoid.greedy.cells import Search
from medoid.kernels import search
from medoid.kernels.codes import Space


@pytest.mark.parametrize(("cells", "slack"), [(1, 0), (40, 0), (40, 6), (400, 3), (40, 1000)])
def test_a_meeting_adds_only_the_visits_that_are_lacking_and_keeps_their_order(cells, slack):
    rng = np.random.default_rng(0)
    points, centres, sites = (Space(False, None).encode(rng.normal(size=(n, 8))) for n in (300, cells, 50))
    visits = search.near_groups(points, centres, np.arange(cells), 1, np.full(300, slack, np.float32))
    site = rng.integers(50, size=300)

    home, *found = Search(points, 1, centres, visits).meeting(sites, site).visits

    wanted = search.nearest(sites, centres)[0][site], np.arange(300)
    assert np.array_equal(found, np.unique(np.hstack([visits[1:], wanted]), axis=1))
    assert np.array_equal(home, visits[0]) and {each.dtype for each in found} == {np.dtype(np.int32)}
