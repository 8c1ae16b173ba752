"""The random rows and requests of the workload's users."""

import itertools
import math
import random

from tests.faults import model


def draw_numbers(rng, shape):
    """Rows that everyone fights over, a run of neighbours, or rows from anywhere."""
    count, space, chance = min(int(rng.lognormvariate(2, 1.5)) + 1, 1000), 2 * shape.rows, rng.random()
    if shape.bulk and rng.random() < 0.3:
        count = rng.randint(700, 1000)
    if chance < 0.3:
        return rng.sample(range(model.PERMANENT - 15, model.PERMANENT + 25), min(count, 20))
    if chance < 0.6:
        first = rng.randrange(space - count)
        return list(range(first, first + count))
    return rng.sample(range(space), count)


def draw_request(rng, shape):
    if shape.planted:
        request = {"objective": "coverage", "threshold": model.PLANTED_THRESHOLD}
        return request | draw_picking(rng, shape, model.PLANTED_CLUSTERS)
    request = rng.choice(
        [
            {"objective": "cosine"},
            {"objective": "rbf", "gamma": rng.choice([0.3, 4.0])},
            {"objective": "coverage", "threshold": rng.choice([0.7, 0.97])},
        ]
    )
    extras = {
        "where": (0.4, rng.choice(list(model.FILTERS))),
        "weight": (0.15, "clicks"),
        "given": (0.15, rng.sample(range(model.PERMANENT // 2), 10)),
        "exclude": (0.15, rng.sample(range(2 * shape.rows), 50)),
    }
    request |= {name: value for name, (chance, value) in extras.items() if rng.random() < chance}
    if rng.random() < 0.15:
        ids = rng.sample(range(model.PERMANENT // 2, model.PERMANENT), rng.randint(1, 40))
        return _varied(request | {"ids": ids}, shape)
    if rng.random() < 0.3:
        request["columns"] = ["version"]
    return _varied(request | draw_picking(rng, shape, rng.choice([1, 5, 10, 10, 30, 30, 100, 300])), shape)


def _varied(request, shape):
    """With the options of later releases. Their own dice leave a seed's other draws alone."""
    rng = random.Random(repr(request))
    for name in request.keys() & {"gamma", "threshold"}:
        request[name] = "auto" if rng.random() < 0.3 else request[name]
    if "given" in request and rng.random() < 0.5:  # writers delete these, and some were never there
        request["given"] += rng.sample(range(model.PERMANENT, 2 * shape.rows), 5)
        request["allow_missing_given"] = True
    if "k" in request and rng.random() < 0.15:
        request["min_gain"] = rng.choice([1.5, 10.0, 100.0])
    if rng.random() < 0.25:
        request[rng.choice(["balance", "stratify"])] = rng.choice(["source", "day"])
    for name in ("candidates", "represent"):
        if "where" not in request and rng.random() < 0.2:  # two filters together might match no row
            request[name] = rng.choice(list(model.FILTERS))
    for name in ("candidates_ids", "represent_ids"):
        if not request.keys() & {"where", name.removesuffix("_ids")} and rng.random() < 0.15:
            request[name] = rng.sample(range(model.PERMANENT), 400) + rng.sample(range(2 * shape.rows), 50)
    if request.keys() & {"represent", "represent_ids"} and not request.keys() & {
        "candidates",
        "candidates_ids",
    }:
        request |= rng.choice([{"candidates": "true"}] * 3 + [{"candidates": "@rest"}] * 3 + [{}])
    if "columns" in request and rng.random() < 0.5:
        request["columns"] = ["version", "vector"]
    if "k" in request and rng.random() < 0.2:
        request |= {"avoid": "day < 15", "avoid_threshold": rng.choice([0.8, 0.95, 0.99])}
    if "weight" in request and rng.random() < 0.5:
        request["weight"] = "rare"
    if "k" in request and shape.partitions == 8 and rng.random() < 0.08:
        return _in_one_partition(rng, request, shape)
    return request


def _in_one_partition(rng, request, shape):
    """Every other row is excluded, so one leaf must send all the picks."""
    numbers = range(2 * shape.rows)
    others = list(itertools.compress(numbers, shape.partitions_of(numbers)))
    objective = {name: request[name] for name in ("objective", "gamma", "threshold") if name in request}
    return objective | draw_picking(rng, shape, 300) | {"exclude": others}


def draw_picking(rng, shape, k):
    request = {"k": k, "seed": rng.randrange(1000), "routing": rng.choice(["hash", "region"])}
    if k > 1 and rng.random() < 0.5:
        request["merge_capacity"] = tight_capacity(shape, k)
    return request


def tight_capacity(shape, k):
    """Too little for one merger, and enough for two levels."""
    return k * (math.ceil(math.sqrt(1.25 * shape.most_partitions)) + 1)
