"""Where a short cut's proof does not hold, the picks still add what exact greedy's do.

The instances are small copies of those in bench/short_cuts.py, which has the whole cross.
"""

from dataclasses import replace
from functools import cache
from itertools import islice

import numpy as np
import pytest

import medoid
from bench import short_cuts
from bench.corpus import Corpus
from bench.oracles import greedy
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.tree.tuning import TUNING as TREE
from tests.support.tuning import tuned

ROUTES = {  # partitions, and what sends the rows that way
    "usual": (4, {}),
    "regions": (30, {"merge_capacity": 4000}),
    "hash": (10, {"merge_capacity": 8000, "routing": "hash"}),
    "group": (10, {"merge_capacity": 4000, "balance": "one"}),
}


@cache
def planted(name):
    """The instance, and what exact greedy's picks add."""
    if name == "stars":
        return beside_given(short_cuts.served_stars(24_000, 192, 20, 100))
    if name == "copied-stars":
        stars = short_cuts.served_stars(24_000, 192, 20, 50)
        stars = short_cuts.with_copies(stars, slice(20, 1020), 2)
        return stars, sum(stars.points(1).score(range(stars.k), **stars.options).gains)  # as greedy's do
    if name == "copies":
        return beside_given(short_cuts.near_copies(24_000, 128, 50, cosine=0.8))
    # Greedy takes minutes here, and adds 0.98 of what the hubs do.
    instance = short_cuts.far_hubs(20_000, 128, 1000, 20)
    given = {"given": range(1000, 1020)} if name == "target-and-given" else {}
    best = sum(instance.points(1).score(range(instance.k), represent="marked", **given).gains)
    instance = replace(instance, options=instance.options | given)
    return short_cuts.avoided(instance) if name == "avoid" else instance, best


def beside_given(instance):
    cover = greedy.Cover(rows := instance.vectors[~instance.marked], rows)
    for some in np.array_split(instance.vectors[instance.marked], 50):
        cover.cover = np.maximum(cover.cover, (rows @ some.T).max(axis=1))
    picks = list(islice(greedy.picks(cover), instance.k))
    return instance, sum(instance.points(1).score(picks, **instance.options).gains)


@pytest.mark.parametrize("route", ROUTES)
@pytest.mark.parametrize("name", ["target", "target-and-given", "avoid", "stars", "copies"])
def test_the_picks_add_most_of_what_greedy_adds(name, route):
    (instance, best), (partitions, routing) = planted(name), ROUTES[route]
    with (  # so that searches leave out as many of the pairs as they do in a large job
        tuned(GREEDY, least_pairs=1 << 22, shortlist_pairs=200, settling_pairs=300),
        tuned(TREE, least_candidates=4096, leaf_pairs=(10, 300), merger_pairs=600),
    ):
        result = instance.points(partitions, 2).select(instance.k, **instance.options, **routing)
    assert sum(result.gains) >= (0.95 if name == "copies" else 0.8) * best


def test_near_copies_of_their_rows_do_not_hide_hubs_beside_given_points():
    test_the_picks_add_most_of_what_greedy_adds("copied-stars", "usual")


def test_a_target_that_is_like_its_candidates_needs_no_search_for_hubs():
    points = medoid.Points(Corpus(60_000, 256)[:], attributes={"t": np.arange(60_000) % 2 == 0}, partitions=4)
    result = points.select(600, represent="t", candidates="@rest", merge_capacity=5000)
    assert 0.32 < result.value / 30_000 < 0.56
    assert "half of greedy is safe" in next(stage.reason for stage in result.trace if stage.name == "leaf")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/short-cuts.md")
def test_a_job_of_any_size_finds_hubs_beside_given_points():
    instance, (partitions, routing) = short_cuts.INSTANCES["stars"](), short_cuts.ROUTES["hash"]
    points = instance.points(partitions, 2)
    with tuned(TREE, most_products=0):
        result = points.select(instance.k, **instance.options, **routing)
    assert sum(result.gains) >= 0.8 * sum(points.score(range(instance.k), **instance.options).gains)
