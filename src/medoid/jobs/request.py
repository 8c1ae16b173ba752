"""What a user asks for, and the checks and defaults that complete it."""

import math
from typing import Literal

import msgspec

from medoid.errors import BadRequest, TooLarge
from medoid.kernels.objectives import Cosine, Coverage, Objective, Rbf
from medoid.rows.filters import check_filter
from medoid.rows.schema import Schema

Kind = Literal["frame", "select", "score", "assign", "describe"]
Routing = Literal["hash", "region"]

MAX_K = 200_000
DEFAULT_GAMMA = 1.0
DEFAULT_THRESHOLD = 0.9
DEFAULT_ROUTING: Routing = "region"
DEFAULT_CAPACITY = 1_000_000


class Request(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Everything, besides the snapshot and lists of IDs, that decides a result."""

    k: int = 0
    objective: Literal["cosine", "rbf", "coverage"] = "cosine"
    gamma: float | None = None
    threshold: float | None = None
    seed: int = 0
    where: str | None = None
    weight: str | None = None
    columns: tuple[str, ...] = ()
    routing: Routing | None = None
    merge_capacity: int | None = None
    allow_unmatched_exclude: bool = False
    """Go ahead although no ID of the list "exclude" is in the snapshot."""


def resolve(request: Request, kind: Kind, schema: Schema) -> Request:
    """The request, checked against the schema, with its defaults filled in.

    Options that only steer picking are cleared for the other kinds of job, so that equal work has an equal
    request. Resolving a resolved request changes nothing.
    """
    request = _check_types(request)
    if request.where is not None:
        check_filter(request.where, schema)
    for column in request.columns:
        _check_attribute(column, schema)
    if request.weight is not None:
        _check_attribute(request.weight, schema)
        if (found := schema.attributes[request.weight]) not in ("int64", "float64"):
            raise BadRequest(
                f"the weight column {request.weight!r} must hold numbers, but its type is {found}"
            )
    request = msgspec.structs.replace(
        request,
        gamma=_gamma(request),
        threshold=_threshold(request),
        columns=tuple(dict.fromkeys(request.columns)),
    )
    if kind == "select":
        return _resolve_picking(request)
    return msgspec.structs.replace(request, k=0, seed=0, routing=None, merge_capacity=None)


def objective_of(request: Request) -> Objective:
    """The objective of a request whose defaults are resolved."""
    match request.objective, request.gamma, request.threshold:
        case "cosine", _, _:
            return Cosine()
        case "rbf", gamma, _ if gamma is not None and 0 < gamma < math.inf:
            return Rbf(float(gamma))
        case "rbf", _, _:
            raise BadRequest("the rbf objective needs a gamma above 0")
        case "coverage", _, threshold if threshold is not None and -1 <= threshold <= 1:
            return Coverage(float(threshold))
    raise BadRequest("the coverage objective needs a threshold from -1 to 1")


def _check_types(request: Request) -> Request:
    """A struct's constructor checks nothing, and Python callers may pass anything, NumPy scalars included."""
    fields = {
        name: value.tolist() if hasattr(value, "tolist") else value
        for name, value in msgspec.structs.asdict(request).items()
    }
    for field in msgspec.structs.fields(Request):
        try:
            fields[field.name] = msgspec.convert(fields[field.name], field.type)
        except msgspec.ValidationError as error:
            raise BadRequest(f"{field.name} cannot be {fields[field.name]!r}: {error}") from None
    return Request(**fields)


def _check_attribute(name: str, schema: Schema) -> None:
    if name not in schema.attributes:
        known = ", ".join(map(repr, sorted(schema.attributes))) or "none"
        raise BadRequest(f"unknown column {name!r}; the columns are: {known}")


def _gamma(request: Request) -> float | None:
    if request.gamma is None:
        return DEFAULT_GAMMA if request.objective == "rbf" else None
    if request.objective != "rbf":
        raise BadRequest(f"gamma belongs to the rbf objective, but the objective is {request.objective}")
    if not 0 < request.gamma < math.inf:
        raise BadRequest(f"gamma must be a finite number above 0, not {request.gamma}")
    return request.gamma


def _threshold(request: Request) -> float | None:
    if request.threshold is None:
        return DEFAULT_THRESHOLD if request.objective == "coverage" else None
    if request.objective != "coverage":
        raise BadRequest(
            f"threshold belongs to the coverage objective, but the objective is {request.objective}"
        )
    if not -1 <= request.threshold <= 1:
        raise BadRequest(f"threshold is a cosine, so it must be from -1 to 1, not {request.threshold}")
    return request.threshold


def _resolve_picking(request: Request) -> Request:
    if not 1 <= request.k <= MAX_K:
        refusal = BadRequest if request.k < 1 else TooLarge
        raise refusal(f"k must be from 1 to {MAX_K:,}, not {request.k:,}")
    if not 0 <= request.seed < 2**63:
        raise BadRequest(f"seed must be from 0 to 2**63 - 1, not {request.seed}")
    capacity = DEFAULT_CAPACITY if request.merge_capacity is None else request.merge_capacity
    if not 1 <= capacity < 2**63:
        raise BadRequest(f"merge capacity must be from 1 to 2**63 - 1, not {capacity}")
    return msgspec.structs.replace(
        request, routing=request.routing or DEFAULT_ROUTING, merge_capacity=capacity
    )
