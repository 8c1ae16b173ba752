"""The route by challengers: when it is taken, what it finds, and when it makes way for the usual leaves."""

import numpy as np
import pytest

import medoid
from bench.corpus import Corpus
from bench.generators.shapes import Uncentred
from bench.generators.stream import unit
from bench.generators.topics import Modalities
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.jobs.select import by_challengers
from medoid.kernels import search
from medoid.kernels._native import KERNELS
from medoid.kernels.codes import Space
from medoid.kernels.objectives import Cosine, Rbf
from medoid.tree import challengers
from medoid.tree.challengers import Centres, first_answer
from medoid.tree.problem import Problem
from tests.support.shapes import normal
from tests.support.snapshot import job_of
from tests.support.tuning import tuned, with_small_challenges

ROWS, K = 40_000, 12
RBF = {"objective": "rbf", "gamma": 1.0}


@pytest.fixture(autouse=True)
def small():
    with with_small_challenges(), tuned(GREEDY, least_pairs=1 << 24):
        yield


def stars(hub, topic=0.0, dim=256, k=K):
    """The first k rows are hubs. Each other row has that cosine to one, and that to one of five topics."""
    rng, hubs = np.random.default_rng(0), unit(normal(1, k, dim))
    parts = hubs[rng.integers(k, size=ROWS)], unit(normal(2, 5, dim))[rng.integers(5, size=ROWS)]
    vectors = hub * parts[0] + topic * parts[1] + (1 - hub**2 - topic**2) ** 0.5 * unit(normal(3, ROWS, dim))
    return np.vstack([hubs, vectors[k:]]).astype(np.float32)


def select(vectors, attributes=None, partitions=20, best=range(K), **options):
    """The stages up to the root, and what the picks add over what the `best` do."""
    points = medoid.Points(vectors, attributes=attributes or {}, partitions=partitions, threads=2)
    result = points.select(len(best), **options)
    assert result.rounds <= 3 and len(set(result.ids) - set(options.get("given", ()))) == len(best)
    assert not {"challenge", "leaf"} <= {stage.name for stage in result.trace}, "more rounds than it reports"
    names = [stage.name for stage in result.trace if stage.reason and stage.name != "frame"]
    return " ".join(names), sum(result.gains) / sum(points.score(best, **options).gains)


@pytest.mark.parametrize("objective", [{}, RBF], ids=["cosine", "rbf"])
@pytest.mark.parametrize("partitions", [1, 20, 1000])
def test_hubs_that_the_sample_lacks_are_found(objective, partitions):
    stages, share = select(stars(0.5), None, partitions, **objective)
    # So small a root runs plain greedy, which may spend its first pick on a row between the stars.
    assert stages == "sample first challenge root" and share > 0.95


def test_hubs_whose_rows_lie_nearer_to_given_points_than_to_each_other():
    stages, share = select(stars(0.5, 0.6), given=range(ROWS - 40, ROWS))
    assert stages == "sample first challenge root" and share > 0.9


@pytest.mark.parametrize("passing", [0.9, 0.3])
def test_a_filter_and_weights_decide_which_hubs_count(passing):
    vectors, row = stars(0.6, k=3 * K), np.arange(ROWS)
    star = (vectors @ vectors[: 3 * K].T).argmax(axis=1)
    attributes = {"w": np.where(star < 2 * K, 1.0, 0.01), "keep": (star >= K) & (row % 100 < 100 * passing)}
    attributes["keep"][K : 3 * K] = True
    stages, share = select(vectors, attributes, 100, range(K, 2 * K), where="keep", weight="w")
    assert stages == ("sample sample.more" if passing < 0.5 else "sample") + " first challenge root"
    assert share > 0.99


def test_a_narrow_filter_goes_to_one_root():
    assert select(stars(0.5), where="id < 1000") == ("sample leaf root", pytest.approx(1))


def test_hubs_too_faint_for_k_means_are_left_to_the_leaves():
    stages, share = select(stars(0.25))
    assert stages.startswith("sample first leaf") and share > 0.9


@pytest.mark.parametrize(("common", "objective"), [(0.75, Cosine()), (0, Rbf(0.3))], ids=["mean", "gamma"])
@pytest.mark.parametrize("hub", [0.2, 0.5])
def test_faint_hubs_are_left_to_the_leaves_although_every_pair_scores_well(common, objective, hub):
    vectors = stars(hub, dim=512)[-4096:] + np.float32(common) * unit(normal(7, 1, 512)).astype(np.float32)
    answer = first_answer(Problem(objective, K, 0, None, 1), vectors, np.ones(len(vectors)), 0.1)
    assert (answer is None) == (hub < 0.3)


@pytest.mark.parametrize("domains", [2, 4, 16])
def test_faint_hubs_within_domains_are_left_to_the_leaves(domains):
    """Strangers lie far apart, but only since they are of other domains."""
    vectors = stars(0.2, dim=768, k=100)[-4096:]
    vectors = 0.8 * vectors + 0.6 * unit(normal(7, domains, 768))[np.arange(len(vectors)) % domains]
    problem = Problem(Cosine(), 100, 0, None, 1)
    assert first_answer(problem, vectors.astype(np.float32), np.ones(len(vectors)), 0.1) is None


@pytest.mark.parametrize("k", [10, 100, 600])
@pytest.mark.parametrize("data", [Corpus, Modalities, Uncentred])
def test_ordinary_long_rows_do_not_pass_for_noise(data, k):
    codes = Space(True, None).encode(data(1_000_000, 768, 5)[::400])
    assert not challengers._is_noise_around(codes[:256], codes[256:], k, 1)


def test_weight_that_the_sample_cannot_see_is_left_to_the_leaves():
    """Small stars with nearly all of the weight lie outside the sampled partitions."""
    vectors, weight = stars(0.6), np.ones(ROWS)
    rows = medoid.Points(vectors, partitions=20)._rows["$id"].to_numpy()[-20 * K :].reshape(K, 20)
    hubs = unit(normal(4, K, 256))
    vectors[rows] = 0.6 * hubs[:, None] + 0.8 * unit(normal(5, 20 * K, 256)).reshape(K, 20, 256)
    vectors[rows[:, 0]], weight[rows[:, 1:]] = hubs, 1e5
    stages, share = select(vectors, {"w": weight}, best=rows[:, 0], weight="w")
    assert stages.startswith("sample first leaf") and share > 0.99


def test_one_heavy_row_is_picked():
    vectors, weight = stars(0.6), np.ones(ROWS)
    last = medoid.Points(vectors, partitions=20)._rows["$id"][-1].as_py()
    vectors[last], weight[last] = normal(6, 1, 256)[0], 0.08 * ROWS
    points = medoid.Points(vectors, attributes={"w": weight}, partitions=20)
    result = points.select(K, weight="w")
    assert last in result.ids and "leaf" not in [stage.name for stage in result.trace]


def test_every_centre_gets_its_best_row_before_any_gets_a_rival_or_a_copy():
    space = Space(False, None)
    centres = Centres(
        space, space.encode(np.array([[0.0], [100], [0], [100]])), 2, np.full(4, 50, np.float32)
    )
    vectors = np.array([[3.0], [1], [1], [107], [2], [106]])
    assert centres.challengers(vectors, np.arange(6), 5, 1).tolist() == [1, 5, 4, 3, 0]
    assert centres.challengers(vectors, np.array([0, 3, 4]), 2, 1).tolist() == [4, 3]


def test_a_sample_that_is_a_little_short_is_topped_up_with_rows_of_the_same_weight():
    stages, share = select(stars(0.6), {"keep": np.arange(ROWS) % 100 < 70}, 8, where="keep")
    assert stages == "sample sample.more first challenge root" and share > 0.95


def test_the_plan_is_sized_before_an_automatic_gamma_is_known():
    job = job_of((200_000,) * 10_000, 768, k=1000, objective="rbf", gamma="auto")
    assert by_challengers.may_suit(job) and by_challengers.bytes_sent(job) < 1e9


@pytest.mark.parametrize("dim", [256, 300, 320, 784, 1000])
def test_narrowed_codes_give_the_same_bits_on_every_cpu(dim, monkeypatch):
    vectors = np.random.default_rng(dim).normal(size=(600, dim)).astype(np.float32)
    codes, found = challengers._narrowed(Space.around(vectors, True).encode(vectors)), set()
    assert np.abs(codes.values).max() <= 63
    for kernel in KERNELS:
        monkeypatch.setenv("MEDOID_KERNEL", kernel)
        found.add(tuple(each.tobytes() for each in search.nearest(codes, codes[:100], 1)))
    assert len(found) == 1
