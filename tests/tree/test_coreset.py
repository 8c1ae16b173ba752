"""A leaf's core-set, and the form in which it travels."""

import numpy as np
import pyarrow as pa
import pytest

import medoid
from bench.corpus import Corpus
from bench.generators.topics import Activations
from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Evidence
from medoid.kernels import coarse, search
from medoid.kernels.codes import Space, embed
from medoid.kernels.objectives import Cosine, Coverage, Rbf
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.schema import Schema
from medoid.tree import finalists, wire
from medoid.tree.coreset import ROW, Candidates, Role, Sample
from medoid.tree.frame import Frame, fit_frame
from medoid.tree.leaf import LeafBudget, coreset, leaf_picks
from medoid.tree.problem import Problem
from medoid.tree.root import Judges

VECTORS = Corpus(30_000)[np.random.default_rng(0).permutation(30_000)]
FRAME = Frame.of(fit_frame(VECTORS, 16, 1), True)
SPACE = FRAME.space
BUDGET = LeafBudget(leaves=100, picks=500, rows=3000, judges=300, depth=3)


def coreset_of(vectors, objective, weight=None, given=None, k=200):
    return coreset(Problem(objective, k, 0, given, 1), vectors, weight, BUDGET, FRAME, 0, BUDGET.leaves)


def home_rows(core):
    return core.sample.where(core.sample.rows["role"] == Role.HOME)


def sample_of(vectors, space=SPACE):
    rows = np.zeros(len(vectors), ROW)
    rows["number"], rows["weight"], rows["opening"] = np.arange(len(rows)), 1, 1
    return Sample(space.encode(vectors), space, rows)


def test_the_sample_estimates_the_gain_of_points_that_the_leaf_never_saw():
    weight, given = np.random.default_rng(1).lognormal(0, 1.5, len(VECTORS)), VECTORS[:5]
    weight[::3] = 0
    core, others = coreset_of(VECTORS, Cosine(), weight, given), Corpus(50, seed=0)[:]
    # The picks add little to the given points, so some possible hubs come on top.
    assert not core.evidence.is_safe and BUDGET.picks <= len(core.picks) < 1.2 * BUDGET.picks
    true = weight @ np.maximum((VECTORS @ others.T).max(1) - (VECTORS @ given.T).max(1).clip(0), 0)
    sample = home_rows(core)
    loss = Cosine().loss(search.nearest(sample.codes, SPACE.encode(others))[1])
    assert sample.rows["weight"] @ np.maximum(sample.rows["opening"] - loss, 0) == pytest.approx(
        true, rel=0.05
    )


def test_a_leaf_that_cannot_tell_sends_every_row():
    core = coreset_of(VECTORS, Coverage(0.99))
    assert not core.evidence.is_safe
    assert len(core.picks) == len(home_rows(core)) == len(VECTORS)


@pytest.mark.parametrize(
    ("objective", "earned", "is_safe"),
    [
        (Coverage(0.9), 0.6, True),
        (Coverage(0.9), 0.5, False),
        (Rbf(1), 0.35, True),
        (Cosine(), 0.3, False),
        (Cosine(), 0, False),
    ],
)
def test_half_of_greedy_is_safe_only_when_no_set_could_earn_twice_as_much(objective, earned, is_safe):
    evidence = Evidence(objective, 100, earned)
    assert evidence.is_safe == is_safe == (evidence.radius == 0)


@pytest.mark.parametrize(("bits", "most_error"), [(8, 1e-6), (4, 0.04), (2, 0.13)])
def test_coarse_codes_leave_distances_unbiased(bits, most_error):
    codes = SPACE.encode(VECTORS[:4000])
    sites = codes[search.top(codes, codes, 2)[0][:, 1]]
    error = search.row_distances(coarse.rounded(codes, bits), sites) - search.row_distances(codes, sites)
    assert error.std() <= most_error
    assert abs(error.mean()) <= most_error / 10


@pytest.mark.parametrize("dim", [64, 50])
def test_leaves_that_chose_different_bits_are_joined(dim):
    vectors, tables = VECTORS[:300, :dim].copy(), []
    space, candidates = Space.around(vectors, True), Candidates(pa.array(map(str, range(300))), vectors)
    for place, (bits, own) in enumerate([(4, space), (8, space), (8, Space(True, None))]):
        sample = sample_of(vectors[100 * place :][:100], own)
        sample.rows["weight"], sample.rows["role"] = 1e80**place / 1e70, place
        table = wire.Packer(candidates, None, sample, bits).bucket(np.array([place, 7]), has_sample=True)
        tables.append(decode_table(encode_table(table)))
    table = pa.concat_tables(tables)
    back, picks = (
        wire.sample_in(table, space, dim),
        wire.candidates_in(table, Schema(dim=dim, id_type="string")),
    )
    assert picks.ids.to_pylist() == ["0", "7", "1", "7", "2", "7"]
    assert (picks.vectors == vectors[[0, 7, 1, 7, 2, 7]]).all()
    errors = np.abs(back.codes.values - embed(vectors, True)).reshape(3, -1).max(1)
    assert (errors <= [0.1, 0.01, 0]).all()
    assert back.rows["role"][::100].tolist() == [0, 1, 2]
    assert back.rows["weight"][::100] == pytest.approx([1e-70, 1e10, 1e90], rel=0.005)


def test_only_a_finalist_that_is_surely_worse_goes_unscored():
    everything, problem = (
        Candidates(pa.array(range(len(VECTORS))), VECTORS),
        Problem(Cosine(), 50, 0, None, 1),
    )
    good = np.array(medoid.select(VECTORS, 50).ids)
    sets = {"root": np.arange(50), "merger": good, "copy": good[::-1], "leaf": np.append(good[:-1], 0)}
    sets = {name: everything[rows] for name, rows in sets.items()}
    few, many = (Judges(*sample_of(rows).demand(problem)) for rows in (VECTORS[-1000:], VECTORS))
    assert list(finalists.contenders(problem, sets, few)) == ["merger", "leaf"]
    assert list(finalists.contenders(problem, sets, many)) == ["merger"]


@pytest.mark.parametrize("capacity", [None, 10_000])
def test_the_head_of_a_long_list_is_a_good_short_list(capacity):
    points = medoid.Points(VECTORS, partitions=4, threads=2)
    long = points.select(3000, merge_capacity=capacity)
    for k in (10, 100, 1000):
        short = points.select(k)
        gap = short.value - short.random_value_estimate
        assert sum(long.gains[:k]) >= short.value - 0.15 * gap


def test_the_trace_says_what_each_level_sent_and_why():
    result = medoid.Points(Corpus(200_000)[:], partitions=10, threads=2).select(100, merge_capacity=30_000)
    leaf, merge, root = (stage for stage in result.trace if stage.name in ("leaf", "merge", "root"))
    assert "greedy picks" in leaf.reason and "half of greedy is safe" in merge.reason
    assert 100 <= root.picks < merge.picks < 200_000 // 2
    assert merge.demand and root.demand


@pytest.mark.parametrize("given", [0, 0.4, 0.6])
def test_what_the_given_points_earn_does_not_count_toward_half(given):
    assert not Evidence(Cosine(), 100, 0.1, given).is_safe


def test_a_first_cut_finds_picks_as_good_as_one_long_search(monkeypatch):
    codes = SPACE.encode(Corpus(160_000)[np.random.default_rng(2).permutation(160_000)])
    share, others, problem = codes[:80_000], codes[80_000:], Problem(Cosine(), 50_000, 0, None, 1)
    left = Demand.of(Cosine(), others).served(share[:2500], 1)

    def picks(rows):
        return rows[leaf_picks(problem, rows, Demand.of(Cosine(), rows).paired(1e-4), 500, 10_000)[0]]

    cut = picks(share)
    assert len(picks(share[np.arange(80_000) % 3])) == len(cut) == 500
    monkeypatch.setattr("medoid.tree.leaf._LEAST_CUT", np.inf)
    gain, usual = (left.left - left.served(each, 1).left for each in (cut, picks(share)))
    assert gain != usual and gain > 0.95 * usual


@pytest.mark.parametrize(("sent", "width"), [(50_000, 128), (49_900, 128), (5000, 512)])
def test_only_a_share_that_is_sent_whole_is_gauged_on_few_axes(monkeypatch, sent, width):
    vectors, seen = Activations(50_000, 512, 0, "float16")[:], []
    frame = Frame.of(fit_frame(vectors[:8192], 16, 1), True)
    budget = LeafBudget(leaves=4, picks=sent, rows=3000, judges=300, depth=3)

    def watched(problem, candidates, *rest, **more):
        seen.append(candidates.values.shape[1])
        return leaf_picks(problem, candidates, *rest, **more)

    monkeypatch.setattr("medoid.tree.leaf.leaf_picks", watched)
    core = coreset(Problem(Cosine(), 500, 0, None, 1), vectors, None, budget, frame, 0, 4)
    assert seen == [width] and core.evidence.is_safe
    assert len(np.unique(core.picks)) == sent
