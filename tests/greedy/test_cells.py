"""Which cells a search visits."""

import numpy as np
import pytest

from bench import short_cuts
from medoid.greedy.cells import Search, _real_spokes
from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Hubs
from medoid.kernels import search
from medoid.kernels.codes import Space
from medoid.kernels.objectives import Cosine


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


@pytest.mark.parametrize(("copies", "noise"), [(0, 0), (2, 0.15), (40, 0), (40, 0.7), (200, 0.15)])
def test_beside_given_points_a_trial_meets_the_hubs_whatever_copies_their_rows_have(copies, noise):
    k, each = 4, 30
    stars = short_cuts.served_stars(2000, 192, k, each)
    stars = short_cuts.with_copies(stars, slice(k, k + k * each), copies, noise)
    sites, given = (Space(True, None).encode(stars.vectors[rows]) for rows in (~stars.marked, stars.marked))
    demand = Demand.of(Cosine(), sites).served(given, 1)
    hubs = Hubs(float(demand.rough_gains(sites[:k], 1).min()), 2.0, k, is_beside_given=True)

    found = {int(hub) for some, _ in _real_spokes(demand, demand.limit, sites, hubs, 300, 1) for hub in some}

    assert found >= set(range(k))  # a pile of copies may be above par too
