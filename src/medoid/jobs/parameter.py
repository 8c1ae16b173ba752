"""gamma and threshold, for users who name no number: `auto`, and the refusal of a default that does not suit.

Both follow from the snapshot's *spacing*: the median distance from a point to the nearest of 1, 2, 4, ...
random points. It is measured once, on the frame's sample, and kept in the frame's metadata.
"""

import math

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import BadRequest
from medoid.jobs.request import AUTO, DEFAULTS, PARAMETERS, Request, objective_of
from medoid.kernels.exact import Cover, cover
from medoid.kernels.objectives import Cosine, Objective, Rbf

_KEY = b"medoid.spacing"
_PROBES = 512
_MOST_OTHERS = 8192  # beyond these, the trend is as good as a measurement
_DRAWS = (
    8  # few random points differ a lot from another few, so the probes are shared out among several draws
)
_DRAWN_IN_ALL = 1024
_ROUNDING = 1e-12  # 1 - cosine, for vectors that point the same way

_ALONE = 0.1
"""Picks cover only themselves if each covers less than this much of another point."""
_EVERYTHING = 0.99


def with_spacing(frame: pa.Table, sample: np.ndarray, threads: int) -> pa.Table:
    """`sample` is uniform, and in random order."""
    spacing = {"gamma": _spacing(Rbf(1.0), sample, threads), "threshold": _spacing(Cosine(), sample, threads)}
    return frame.replace_schema_metadata((frame.schema.metadata or {}) | {_KEY: msgspec.json.encode(spacing)})


def is_auto(request: Request) -> bool:
    return AUTO in (request.gamma, request.threshold)


def without_auto(request: Request, ids: pa.Array | None, frame: pa.Table) -> Request:
    """The request with the number that `auto` stands for. If it scores `ids`, their number is its k."""
    name = PARAMETERS[request.objective]
    number = _auto(name, request.k if ids is None else len(ids.unique()), frame)
    return msgspec.structs.replace(request, **{name: DEFAULTS[name] if number is None else number})


def is_default(request: Request) -> bool:
    return request.objective in PARAMETERS and getattr(request, PARAMETERS[request.objective]) is None


def covered_points(request: Request, result: Cover) -> float:
    """The sum of the points' scores, whatever their weights."""
    objective = objective_of(request)
    threshold = getattr(objective, "threshold", None)
    return (
        math.fsum(result.similarity.tolist())
        if threshold is None
        else float((result.similarity >= threshold).sum())
    )


def check_default(
    request: Request,
    frame: pa.Table,
    *,
    points: int,
    chosen: int,
    own: int,
    covered: float,
    first_share: float,
) -> None:
    """Refuse a subset that the default made meaningless.

    `chosen` rows are given or picked, and `own` of them are among the `points`. The first of those rows earns
    `first_share` of all the weight.
    """
    if covered - own < _ALONE * min(chosen, points - own) and own < points:
        fault = "each pick covers only itself"
    elif 1 < chosen < points and first_share >= _EVERYTHING and covered >= _EVERYTHING * points:
        fault = "one pick covers everything"
    else:
        return
    name = PARAMETERS[request.objective]
    if (number := _auto(name, request.k, frame)) is not None:
        raise BadRequest(
            f"the default {name} of {DEFAULTS[name]:g} does not suit these vectors: {fault}. "
            f"Use --{name} auto, which here is {number!r}, or name a number"
        )


def _spacing(objective: Objective, sample: np.ndarray, threads: int) -> list[float]:
    """In squared distance, or in 1 - cosine. Copies of a point do not count. Empty if all are copies."""
    probes = sample[: min(_PROBES, len(sample) // 2)]
    others, spacing = sample[len(probes) :][:_MOST_OTHERS], list[float]()
    for size in (2**step for step in range(len(others).bit_length() if len(probes) else 0)):
        draws = max(1, min(_DRAWS, min(len(others), _DRAWN_IN_ALL) // size))
        closeness = np.concatenate(
            [
                cover(objective, probes[draw::draws], others[draw * size :][:size], None, threads).closeness
                for draw in range(draws)
            ]
        )
        distances = np.sort(1 - closeness if objective.unit else -closeness)
        distances = distances[distances > (_ROUNDING if objective.unit else 0)]
        spacing.append(min([*spacing[-1:], *distances[len(distances) // 2 :][:1].tolist()], default=math.inf))
    known = [distance for distance in spacing if distance < math.inf]
    return known[:1] * (len(spacing) - len(known)) + known


def _auto(name: str, k: int, frame: pa.Table) -> float | None:
    """With k random picks, half of the points would be covered, or would score 1/e or more."""
    spacing = msgspec.json.decode(frame.schema.metadata[_KEY])[name]
    if not spacing:
        return None
    # Past the sample's size, each doubling shrinks the distance as the last two did. Only + - * / and sqrt
    # are used, which give the same bits on any CPU.
    shrink = math.sqrt(spacing[-1] / spacing[-3:][0])
    step = max(k, 1).bit_length() - 1
    while len(spacing) < step + 2:
        spacing.append(spacing[-1] * shrink)
    distance = spacing[step] + (spacing[step + 1] - spacing[step]) * (max(k, 1) / 2**step - 1)
    if name == "gamma":
        return float(f"{1 / distance:.3g}")
    return round(1 - float(f"{distance:.3g}"), 15)
