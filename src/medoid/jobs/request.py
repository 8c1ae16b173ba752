"""What a user asks for, and the checks and defaults that complete it."""

import math
import reprlib
from collections.abc import Collection
from typing import Any, Final, Literal, get_args

import msgspec
from msgspec import UNSET, UnsetType

from medoid.errors import BadRequest, TooLarge
from medoid.kernels.objectives import Cosine, Coverage, Objective, Rbf
from medoid.rows.filters import check_filter, columns_in
from medoid.rows.schema import Schema

ObjectiveName = Literal["cosine", "rbf", "coverage"]
Routing = Literal["hash", "region"]
GroupParameters = tuple[tuple[str | None, float], ...]
Numbers = tuple[float, GroupParameters]
"""What `auto` comes to: the job's gamma or threshold, and those of the groups that it does not suit."""

MAX_GROUPS = 100_000
MAX_K = 200_000
AUTO: Final = "auto"
PARAMETERS = {"rbf": "gamma", "coverage": "threshold"}
DEFAULTS: dict[str, Any] = {"gamma": 1.0, "threshold": 0.9}
DEFAULT_ROUTING: Routing = "region"
"""By hash the tree has a proved bound, and no borders. But it is several times dearer, as each merger takes
the whole sample: it suits a few thousand picks from tens of partitions (journal/routing-by-region.md)."""
DEFAULT_CAPACITY = 1_000_000
NEAR_COPY = 0.95
"""The least cosine at which a pick counts as a near copy of a row of the target."""
ID_LISTS = ("given", "exclude", "candidates_ids", "represent_ids")
"""The lists of IDs that may come with a request."""
REFRESH = "refresh"
"""A job's list with an earlier result's picks, their gains and how many rows each represents."""
OutsideRole = Literal["represent_from", "avoid_from", "given_from"]
OUTSIDE: tuple[OutsideRole, ...] = get_args(OutsideRole)
SENT_ROWS = "@sent"
"""In place of an outside set's COLLECTION@SNAPSHOT: its rows came with the job."""
NO_ROW = "false"
REST = "@rest"
"""In place of the filter for candidates: every row that is not in the target."""
VECTOR_COLUMN = "vector"
"""Among `columns`: the stored vector, unless an attribute has that name."""
_UNSET_IF_UNUSED = (
    "allow_missing_given",
    "candidates",
    "represent",
    "balance",
    "stratify",
    "refresh",
    *OUTSIDE,
)


class Request(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Everything, besides the snapshot and lists of IDs, that decides a result."""

    k: int = 0
    objective: ObjectiveName = "cosine"
    gamma: float | Literal["auto"] | None = None
    threshold: float | Literal["auto"] | None = None
    """For both, null is the default, which is refused if it does not suit. A result has the number used."""
    seed: int = 0
    where: str | None = None
    weight: str | None = None
    columns: tuple[str, ...] = ()
    routing: Routing | None = None
    merge_capacity: int | None = None
    allow_unmatched_exclude: bool = False
    """Go ahead although no ID of the list "exclude" is in the snapshot."""
    # The last release refuses a request with a field that it does not know. So later fields are UNSET unless
    # they are used, which leaves them out of every record and reply.
    allow_missing_given: bool | UnsetType = UNSET
    """Go ahead although some IDs of the list "given" are not in the snapshot."""
    min_gain: float | UnsetType | None = UNSET
    """Leave out picks that gain less."""
    candidates: str | UnsetType | None = UNSET
    """A filter: only these rows can be picked."""
    represent: str | UnsetType | None = UNSET
    """A filter: only these rows count in the value."""
    balance: str | UnsetType | None = UNSET
    """A column, each of whose values gets an equal part of k."""
    stratify: str | UnsetType | None = UNSET
    """A column, each of whose values gets a part of k in proportion to its rows."""
    avoid: str | UnsetType | None = UNSET
    """A filter: no pick is near one of these rows, whatever `where` says."""
    avoid_threshold: float | UnsetType | None = UNSET
    """The least cosine that is near."""
    group_parameters: GroupParameters | UnsetType | None = UNSET
    """Groups that have a gamma or threshold of their own: each one's value as text, and its number."""
    refresh: str | UnsetType | None = UNSET
    """An earlier job, whose picks stay unless others clearly do better. Its request fills in this one."""
    represent_from: str | UnsetType | None = UNSET
    """COLLECTION[@SNAPSHOT], whose rows count in the value, in place of the snapshot's."""
    avoid_from: str | UnsetType | None = UNSET
    """The same, for rows that no pick is near."""
    given_from: str | UnsetType | None = UNSET
    """The same, for points that are already chosen."""


def attribute_columns(request: Request, schema: Schema) -> list[str]:
    return [name for name in request.columns if name != VECTOR_COLUMN or name in schema.attributes]


def has_target(request: Request) -> bool:
    """Whether the rows that count may differ from those that can be picked."""
    return bool(request.candidates or request.represent)


def allotted_by(request: Request) -> str | None:
    return request.balance or request.stratify or None


def filters(request: Request) -> list[str]:
    candidates = None if request.candidates == REST else request.candidates
    return [
        each
        for each in (request.where, candidates, request.represent, request.avoid)
        if isinstance(each, str)
    ]


def columns_read(request: Request) -> set[str]:
    named = filter(None, (*request.columns, request.weight, allotted_by(request)))
    return set(named).union(*map(columns_in, filters(request)))


def is_picking(request: Request) -> bool:
    """Of a resolved request: whether the job makes its own picks."""
    return request.k > 0


def with_roles(request: Request, lists: Collection[str]) -> Request:
    """Of a resolved request. A role that only a list narrows gets the filter `true`."""
    listed = [role for role in ("candidates", "represent") if f"{role}_ids" in lists]
    request = msgspec.structs.replace(request, **{role: getattr(request, role) or "true" for role in listed})
    request = _with_outside_sets(request)
    if request.candidates == REST and not request.represent:
        raise BadRequest(f"--candidates {REST} means the rows outside a target, so it needs --represent")
    if is_picking(request) and request.represent and not request.candidates:
        rest = REST if listed else f'"not ({request.represent})"'
        raise BadRequest(
            "--represent needs --candidates, or the target's own rows would be picked. To leave them out, "
            f"add --candidates {rest}. To allow them, add --candidates true"
        )
    return request


def spelled_option(name: str) -> str:
    return f"--{name.replace('_', '-')}"


def _with_outside_sets(request: Request) -> Request:
    if allotted_by(request) and (request.represent_from or request.given_from):
        raise BadRequest(
            "outside rows are in no group, so --balance and --stratify go with neither --represent-from nor "
            "--given-from. Run a job for each group, with that group as --where"
        )
    if not request.represent_from:
        return request
    if request.represent:
        raise BadRequest("a job has one target: give either --represent-from, or --represent and its IDs")
    if request.weight:
        raise BadRequest("with --represent-from only outside rows count, and they have no --weight")
    is_any = not request.candidates or request.candidates == REST
    return msgspec.structs.replace(request, candidates="true") if is_any else request


def checked(request: Request, schema: Schema) -> Request:
    """What every kind of job does to its request first."""
    request = _check_types(request)
    for expression in filters(request):
        check_filter(expression, schema)
    _check_groups(request, schema)
    for column in attribute_columns(request, schema):
        check_attribute(column, schema)
    if request.weight is not None:
        check_attribute(request.weight, schema)
        if (found := schema.attributes[request.weight]) not in ("int64", "float64"):
            raise BadRequest(
                f"the weight column {request.weight!r} must hold numbers, but its type is {found}"
            )
    _check_parameters(request)
    request = _resolve_group_parameters(_resolve_avoid(request))
    return msgspec.structs.replace(
        request,
        columns=tuple(dict.fromkeys(request.columns)),
        **{name: getattr(request, name) or UNSET for name in _UNSET_IF_UNUSED},
    )


def without_picking(request: Request) -> Request:
    """Options that only steer picking are cleared, so that equal work has an equal request."""
    unset = dict.fromkeys(("min_gain", "avoid", "avoid_from", "avoid_threshold", "refresh"), UNSET)
    return msgspec.structs.replace(request, k=0, seed=0, routing=None, merge_capacity=None, **unset)


def with_default_parameter(request: Request) -> Request:
    name = PARAMETERS.get(request.objective)
    if name is None or getattr(request, name) is not None:
        return request
    return msgspec.structs.replace(request, **{name: DEFAULTS[name]})


def with_numbers(request: Request, number: float, own: GroupParameters) -> Request:
    name = PARAMETERS[request.objective]
    return msgspec.structs.replace(request, **{name: number}, group_parameters=_in_order(own))


def spelled(request: Request) -> dict[str, Any]:
    """Its fields for display. The groups' numbers are as `--group-parameters` takes them."""
    fields: dict[str, Any] = msgspec.to_builtins(request)
    if request.group_parameters:
        fields["group_parameters"] = msgspec.json.encode(request.group_parameters).decode()
    return fields


def _in_order(own: GroupParameters) -> GroupParameters | UnsetType:
    return tuple(sorted(own, key=lambda each: (each[0] is None, each[0] or ""))) or UNSET


def objective_of(request: Request) -> Objective:
    """The objective of a request that has no `auto` left."""
    request = with_default_parameter(request)
    match request.objective, request.gamma, request.threshold:
        case "cosine", _, _:
            return Cosine()
        case "rbf", float() | int() as gamma, _ if 0 < gamma < math.inf:
            return Rbf(float(gamma))
        case "rbf", _, _:
            raise BadRequest("the rbf objective needs a gamma above 0")
        case "coverage", _, float() | int() as threshold if -1 <= threshold <= 1:
            return Coverage(float(threshold))
    raise BadRequest("the coverage objective needs a threshold from -1 to 1")


def _check_types(request: Request) -> Request:
    """A struct's constructor checks nothing, and Python callers may pass anything, NumPy scalars included."""
    fields = {
        name: value.tolist() if hasattr(value, "tolist") else value
        for name, value in msgspec.structs.asdict(request).items()
        if value is not UNSET
    }
    for field in (field for field in msgspec.structs.fields(Request) if field.name in fields):
        try:
            fields[field.name] = msgspec.convert(fields[field.name], field.type)
        except msgspec.ValidationError as error:
            is_column = field.name in ("weight", "balance", "stratify")
            why = "it names a column. Pass the values as attributes={...}" if is_column else error
            raise BadRequest(f"{field.name} cannot be {reprlib.repr(fields[field.name])}: {why}") from None
    return Request(**fields)


def check_attribute(name: str, schema: Schema) -> None:
    if name not in schema.attributes:
        known = ", ".join(map(repr, sorted(schema.attributes))) or "none"
        raise BadRequest(f"unknown column {name!r}; the columns are: {known}")


def _check_groups(request: Request, schema: Schema) -> None:
    columns = [each for each in (request.balance, request.stratify) if isinstance(each, str)]
    if len(columns) > 1:
        raise BadRequest("balance and stratify each share out all of k, so give only one of them")
    for column in columns:
        check_attribute(column, schema)
        if not can_group(found := schema.attributes[column]):
            raise BadRequest(
                f"groups need a column of text, numbers, dates or booleans, but {column!r} is {found}"
            )


def _check_parameters(request: Request) -> None:
    for objective, name in PARAMETERS.items():
        if getattr(request, name) is not None and request.objective != objective:
            raise BadRequest(
                f"{name} belongs to the {objective} objective, but the objective is {request.objective}"
            )
    if isinstance(request.gamma, float) and not 0 < request.gamma < math.inf:
        raise BadRequest(f"gamma must be a finite number above 0, not {request.gamma}")
    if isinstance(request.threshold, float) and not -1 <= request.threshold <= 1:
        raise BadRequest(f"threshold is a cosine, so it must be from -1 to 1, not {request.threshold}")


def _resolve_group_parameters(request: Request) -> Request:
    if own := request.group_parameters or ():
        name = PARAMETERS.get(request.objective)
        if not (name and allotted_by(request) and isinstance(getattr(request, name), float)):
            raise BadRequest(
                "--group-parameters needs --balance or --stratify, and a number for the other groups as "
                "--gamma or --threshold"
            )
        if len(own) > MAX_GROUPS:
            raise TooLarge(f"at most {MAX_GROUPS:,} groups can have a {name} of their own, not {len(own):,}")
        if len(dict(own)) < len(own):
            raise BadRequest("--group-parameters names a group more than once")
        for _, number in own:
            _check_parameters(msgspec.structs.replace(request, **{name: number}))
    return msgspec.structs.replace(request, group_parameters=_in_order(own))


def _resolve_avoid(request: Request) -> Request:
    cosine = request.avoid_threshold
    if (isinstance(request.avoid, str) or bool(request.avoid_from)) != isinstance(cosine, float):
        option, names = ("--avoid-from", "has") if request.avoid_from else ("--avoid", "is a filter for")
        raise BadRequest(
            f"{option} and --avoid-threshold go together: the first {names} the rows to keep away "
            f"from, and the second is the least cosine that is too near, such as {NEAR_COPY}"
        )
    if not isinstance(cosine, float):
        return msgspec.structs.replace(request, avoid=UNSET, avoid_threshold=UNSET)
    if not -1 <= cosine <= 1:
        raise BadRequest(f"--avoid-threshold is a cosine, so it must be from -1 to 1, not {cosine}")
    return msgspec.structs.replace(request, avoid=UNSET) if request.avoid is None else request


def with_seed(request: Request) -> Request:
    if not 0 <= request.seed < 2**63:
        raise BadRequest(f"seed must be from 0 to 2**63 - 1, not {request.seed}")
    return request


def for_picking(request: Request) -> Request:
    if not 1 <= request.k <= MAX_K:
        refusal = BadRequest if request.k < 1 else TooLarge
        raise refusal(f"k must be from 1 to {MAX_K:,}, not {request.k:,}")
    request = with_seed(request)
    capacity = DEFAULT_CAPACITY if request.merge_capacity is None else request.merge_capacity
    if not 1 <= capacity < 2**63:
        raise BadRequest(f"merge capacity must be from 1 to 2**63 - 1, not {capacity}")
    min_gain = request.min_gain or UNSET
    if min_gain is not UNSET and not 0 < min_gain < math.inf:
        raise BadRequest(f"the least gain must be a finite number from 0 up, not {min_gain}")
    return msgspec.structs.replace(
        request, routing=request.routing or DEFAULT_ROUTING, merge_capacity=capacity, min_gain=min_gain
    )


def can_group(kind: str) -> bool:
    """Floats too: pandas makes them of any column of integers that has a gap."""
    return kind != "timestamp"
