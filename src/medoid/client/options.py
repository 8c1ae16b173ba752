"""The keyword options of `select` and `score`, in process and on a cluster."""

import os
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal, TypeAlias, TypedDict

import pyarrow as pa

from medoid.client.readers import read_ids
from medoid.client.result import Result
from medoid.client.writers import PathLike
from medoid.errors import BadRequest
from medoid.rows.ids import cast_ids
from medoid.rows.schema import IdType
from medoid.selection.request import Request

IdList: TypeAlias = Result | PathLike | Iterable[Any]
"""An earlier result, a file of IDs, or any list, array or column of them."""


class Options(TypedDict, total=False):
    objective: Literal["cosine", "rbf", "coverage"]
    gamma: float | None
    threshold: float | None
    seed: int
    where: str | None
    weight: str | None
    columns: Sequence[str]
    routing: Literal["hash", "region"] | None
    merge_capacity: int | None
    given: IdList | None
    exclude: IdList | None


class JobOptions(Options, total=False):
    snapshot: str | None
    partial: bool
    recompute: bool
    timeout: float


def split_options(options: Mapping[str, Any], id_type: IdType) -> tuple[Request, dict[str, pa.Array]]:
    """The request and the lists of IDs among `options`: the fields of Options, and `k` or `ids`."""
    unknown = options.keys() - Options.__annotations__.keys() - {"k", "ids"}
    if unknown:
        known = ", ".join(Options.__annotations__)
        raise BadRequest(f"there is no option {min(unknown)!r}; the options are {known}")
    fields = {name: plain(value) for name, value in options.items() if name in Request.__struct_fields__}
    columns = fields.get("columns") or ()
    fields["columns"] = (columns,) if isinstance(columns, str) else tuple(columns)
    lists = {
        name: as_ids(options[name], id_type)
        for name in ("ids", "given", "exclude")
        if options.get(name) is not None
    }
    return Request(**fields), lists


def as_ids(ids: IdList, id_type: IdType) -> pa.Array:
    if isinstance(ids, str | os.PathLike):
        return read_ids(os.fspath(ids), id_type)
    return cast_ids(ids.to_arrow()["id"] if isinstance(ids, Result) else ids, id_type)


def plain(value: Any) -> Any:
    """A NumPy scalar as the Python one."""
    return value.tolist() if hasattr(value, "tolist") else value
