from dataclasses import replace

import numpy as np
import pytest

from bench.corpus import Corpus
from bench.generators.stream import unit
from bench.generators.topics import Subspaces
from medoid.greedy.cells import sketched_if_safe
from medoid.kernels import search, sketches
from medoid.kernels._native import KERNELS
from medoid.kernels.axes import Trial, main_axes
from medoid.kernels.codes import Space
from medoid.tree import costs

MANY_PAIRS = 1e9


def encoded(vectors):
    codes = Space.around(vectors, True).encode(vectors)
    return codes[:2500], codes[2500:]


@pytest.fixture(scope="module")
def topics():
    rng = np.random.default_rng(0)
    vectors = rng.normal(size=(600, 452))[rng.integers(600, size=6500)] + 0.7 * rng.normal(size=(6500, 452))
    rows, sites = sketches.sketched(*encoded(vectors / np.sqrt(4 + np.arange(452))), MANY_PAIRS, 2)
    assert rows.sketch and sites.sketch
    return rows, sites[np.arange(len(sites))[::-1]]


def edges(rows, sites, limit, screen, threads=1):
    begin, end, row, distance, _ = search.pairs(rows, sites, limit, 10**5, None, threads, None, screen)
    places, site = search.places_of_runs(begin, end), np.arange(len(sites)).repeat(end - begin)
    return set(zip(site.tolist(), row[places].tolist(), distance[places].tolist(), strict=True))


def test_a_screen_lists_only_true_edges_and_nearly_all_of_the_gain(topics, monkeypatch):
    limit = search.top(*topics, 4)[1][:, -1]
    screen, true = sketches.screen(*topics, limit, None), edges(*topics, limit, None)
    found = edges(*topics, limit, screen)
    assert screen and found < true
    gains = [sum(limit[row] - distance for _, row, distance in each) for each in (found, true)]
    assert gains[0] > 0.97 * gains[1]
    for threads, kernel in enumerate(KERNELS, 1):
        monkeypatch.setenv("MEDOID_KERNEL", kernel)
        assert edges(*topics, limit, screen, threads) == found


def test_the_nearest_sites_by_a_sketch_have_their_true_distances(topics):
    rows, sites = topics
    (index, distance), true = sketches.top(rows, sites, 2, 2, None), search.top(rows, sites, 2)[1]
    np.testing.assert_array_equal(distance, np.take_along_axis(search.distances(rows, sites), index, 1))
    assert true.sum() < distance.sum() < 1.005 * true.sum()


def test_rows_without_main_axes_and_copies_get_no_sketch():
    noise = np.random.default_rng(1).normal(size=(5000, 256))
    for vectors in noise, noise[np.arange(5000) % 7]:
        assert not sketches.sketched(*encoded(vectors), MANY_PAIRS, 1)[0].sketch


def test_the_benchmark_corpus_gets_a_sketch():
    rows, sites = encoded(Corpus(7000, 768)[np.random.default_rng(2).permutation(7000)])
    assert sketches.sketched(rows, sites, 5e7, 1)[0].sketch


@pytest.mark.parametrize("bits", [2, 8])
def test_a_merger_reserves_memory_for_its_sketches(topics, monkeypatch, bits):
    rows, sites = topics
    merger = costs.Costs(452, 0, bits=bits)
    memory = merger.picking(len(sites), len(rows), 0)[0]
    monkeypatch.setattr(sketches, "_AXES", 452)
    held = sum(array.nbytes for each in topics for array in each.sketch.codes.arrays)
    assert memory - merger.picking(len(sites), len(rows), 0)[0] >= 2 * held


def test_rare_topics_that_suit_no_cell_are_picked_without_a_sketch():
    rare, usual = (encoded(data[:]) for data in (Subspaces(9000, 384, 0), Corpus(9000, 768)))
    assert sketches.sketched(*rare[::-1], MANY_PAIRS, 1)[0].sketch
    assert not sketched_if_safe(*rare[::-1], MANY_PAIRS, 1)[0].sketch
    assert sketched_if_safe(*usual[::-1], MANY_PAIRS, 1)[0].sketch


def test_weighted_axes_find_better_sites_than_plain_ones():
    rows, sites = encoded(Corpus(7000, 768)[np.random.default_rng(2).permutation(7000)])
    axes, trial = main_axes(sites, 2, 128), Trial(rows, sites, 2)
    assert trial.of(axes.first(128))[0] < 0.75 * trial.of(axes.codes)[0]


def hubs_on_minor_axes():
    """Each row has a hub, of which the main axes show little."""
    rng = np.random.default_rng(3)
    hubs, noise = (
        unit(rng.normal(size=(2000, 512))),
        rng.normal(size=(6000, 512)) / np.sqrt(8 + np.arange(512)),
    )
    return encoded(np.vstack([0.5 * hubs[rng.integers(2000, size=6000)] + 0.85 * unit(noise), hubs]))


def test_final_picks_get_no_sketch_that_misleads():
    assert sketches.sketched(*hubs_on_minor_axes(), MANY_PAIRS, 1)[0].sketch
    assert not sketches.sketched(*hubs_on_minor_axes(), MANY_PAIRS, 1, picks=2000)[0].sketch


def test_a_screen_is_loosened_for_the_edges_that_it_would_hide(topics):
    rows, sites = topics
    rows = replace(rows, sketch=replace(rows.sketch, stretch=rows.sketch.stretch / 2))
    limit = search.top(rows, sites, 4)[1][:, -1]
    found, true = (
        edges(rows, sites, limit, each) for each in (sketches.screen(rows, sites, limit, None), None)
    )
    gains = [sum(limit[row] - distance for _, row, distance in each) for each in (found, true)]
    assert found < true and gains[0] > 0.9 * gains[1]
