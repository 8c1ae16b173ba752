"""A merger's shortlist and edges. journal/leaner-mergers.md and journal/wide-topics.md have the trials."""

from dataclasses import replace
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest

from bench.generators.topics import WideTopics
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.kernels import coarse, search
from medoid.kernels.codes import Space
from medoid.kernels.objectives import Cosine
from medoid.tree import merge, wire
from medoid.tree.coreset import NO_TWIN, ROW, Candidates, Role, Sample
from medoid.tree.problem import Problem
from tests.support.tuning import tuned


@pytest.mark.parametrize("places", [10, 50])
def test_visitors_judge_too_however_many_rows_the_region_has_for_each_pick(monkeypatch, places):
    vectors, rows = np.random.default_rng(0).standard_normal((4000, 16), np.float32), np.zeros(4000, ROW)
    rows["number"], rows["weight"], rows["opening"], rows["ceiling"] = np.arange(4000), 1, 1, 0.5
    rows["role"] = np.where(rows["number"] < 1000, Role.HOME, Role.VISITOR)
    space = Space.around(vectors, True)
    sample = Sample(space.encode(vectors), space, rows)
    candidates = Candidates(pa.array(range(1000)), vectors[:1000])
    monkeypatch.setattr(merge, "shortlist", listing := mock.Mock(wraps=merge.shortlist))
    wanted = merge.Wanted(1, np.inf, 0, False, places, 200, 200)
    merge.offers(Problem(Cosine(), 200, 0, None, 1), candidates, np.full(1000, NO_TWIN), sample, wanted)
    assert len(listing.call_args.args[1]) == 4000


def test_long_offers_come_with_nearly_all_that_they_gain_among_many_small_topics(monkeypatch):
    """One search by cells finds only 0.91 of it."""
    vectors = WideTopics(3_200_000, 384, 1)[:30_000]
    space, rows = Space.around(vectors, True), np.zeros(len(vectors), ROW)
    codes = space.encode(vectors)
    rows["number"], rows["weight"], rows["opening"] = np.arange(len(rows)), 1, 1
    rows["ceiling"] = search.top(codes, codes[-1000:], 2)[1][:, 1] / 2
    candidates, twins = Candidates(pa.array(range(12_000)), vectors[:12_000]), np.full(12_000, NO_TWIN)
    problem, wanted = Problem(Cosine(), 500, 0, None, 1), merge.Wanted(1, np.inf, 0, False, 500, 2000, 2000)
    with tuned(GREEDY, least_pairs=1 << 20):
        offers = merge.offers(problem, candidates, twins, Sample(codes, space, rows), wanted)
        monkeypatch.setenv("MEDOID_KERNEL", "portable")
        other = merge.offers(
            replace(problem, threads=3), candidates, twins, Sample(codes, space, rows), wanted
        )
    np.testing.assert_equal(vars(offers), vars(other))
    true = np.maximum(rows["ceiling"] - search.distances(codes[offers.index], codes) / 2, 0)
    listed = np.zeros_like(true)
    np.add.at(listed, (np.arange(len(true)).repeat(offers.counts), offers.rows), offers.gains)
    assert (listed <= true + 1e-4).all() and listed.sum() > 0.945 * true.sum()


@pytest.mark.parametrize(("bits", "passed_on"), [(2, 2), (4, 8)])
def test_judges_go_on_to_the_root_unchanged_and_in_two_bits_if_they_came_so(bits, passed_on):
    vectors = np.random.default_rng(0).standard_normal((300, 256), np.float32)
    space, none = Space.around(vectors, True), Candidates(pa.array([]), vectors[:0])
    judges = Sample(coarse.rounded(space.encode(vectors), bits), space, np.zeros(300, ROW))
    assert wire.lossless_bits(judges) == passed_on
    sent = wire.Packer(none, None, judges, passed_on).bucket(None, has_sample=True)
    for arrived, left in zip(wire.sample_in(sent, space, 256).codes.arrays, judges.codes.arrays, strict=True):
        np.testing.assert_array_equal(arrived, left)
