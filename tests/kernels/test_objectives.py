from typing import get_args

import numpy as np
import pytest

import medoid
from medoid.cli.selecting import select
from medoid.errors import BadRequest
from medoid.jobs.request import ObjectiveName, Request, objective_of
from medoid.kernels.exact import cover
from medoid.kernels.objectives import Coverage, Rbf

NAMES = get_args(ObjectiveName)
EVERY_OBJECTIVE = [objective_of(Request(objective=name)) for name in NAMES]
DISTANCES = np.r_[0, np.geomspace(1e-12, 1e4, 4000), np.inf]


@pytest.mark.parametrize(("dtype", "tolerance"), [(np.float32, 1e-5), (np.float64, 1e-12)])
@pytest.mark.parametrize("gamma", [1e-8, 0.7, 1e6])
def test_rbf_follows_the_exponential(gamma, dtype, tolerance):
    loss = Rbf(gamma).loss(DISTANCES.astype(dtype))
    assert loss.dtype == dtype and loss[0] == 0 and loss[-1] == 1 and loss.max() == 1
    assert loss == pytest.approx(-np.expm1(-gamma * DISTANCES), rel=tolerance, abs=0)


@pytest.mark.parametrize("objective", [*EVERY_OBJECTIVE, Rbf(0.7), Rbf(1e-6), Coverage(0.5)])
def test_distance_at_undoes_loss(objective):
    loss = objective.loss(DISTANCES)
    limit = objective.distance_at(loss)
    assert (limit <= objective.reach).all()
    assert (objective.loss(0.999 * limit) < loss)[loss > 0].all()
    assert (objective.loss(1.001 * limit) >= loss - 1e-7).all()


@pytest.mark.parametrize("objective", EVERY_OBJECTIVE, ids=NAMES)
def test_exact_scoring_sums_what_greedy_maximises(objective):
    stored = np.random.default_rng(0).normal(size=(520, 3)).astype(np.float32)
    vectors = stored.astype(np.float64)
    if objective.unit:
        vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    distances = ((vectors[20:, None] - vectors[:20]) ** 2).sum(axis=2).min(axis=1)
    value = cover(objective, stored[20:], stored[:20], None).gains.sum()
    assert value == pytest.approx(objective.score(distances).sum(), rel=1e-9)


@pytest.mark.parametrize("name", NAMES)
def test_the_loop_for_small_groups_maximises_the_same(name):
    vectors = np.random.default_rng(0).normal(size=(40, 4)).astype(np.float32)
    points = medoid.Points(vectors, attributes={"group": np.zeros(40, int)})
    best = max(points.score([row], objective=name).value for row in range(40))
    assert points.select(1, objective=name, balance="group").value == pytest.approx(best, rel=1e-6)


def test_the_command_line_offers_every_objective():
    """It lists them itself, since importing the request would slow every command's start."""
    (option,) = (each for each in select.params if each.name == "objective")
    assert tuple(option.type.choices) == NAMES


def test_a_point_at_the_threshold_is_covered():
    assert Coverage(0.5).score(np.array([1, 1.00001], np.float32)).tolist() == [1, 0]
    assert Coverage(1).score(np.array([0, 1e-6], np.float32)).tolist() == [1, 0]


@pytest.mark.parametrize(("objective", "cause"), [("rbf", "gamma"), ("coverage", "threshold")])
def test_an_impossible_parameter_is_named(objective, cause):
    with pytest.raises(BadRequest, match=cause):
        objective_of(Request(objective=objective, **{cause: -2.0}))
