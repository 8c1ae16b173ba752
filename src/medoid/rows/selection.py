"""Some of a snapshot's rows and columns."""

from collections.abc import Mapping, Sequence
from typing import Self

import msgspec
import pyarrow as pa
from msgspec.structs import replace

from medoid.errors import BadRequest
from medoid.rows.filters import all_of, check_filter, columns_in, filter_mask, renamed
from medoid.rows.schema import ID, VECTOR, Schema


class Selection(msgspec.Struct, frozen=True):
    where: str | None = None
    columns: tuple[str, ...] | None = None
    """Attributes, and maybe VECTOR. The IDs always come too."""

    @classmethod
    def of(
        cls,
        schema: Schema,
        where: str | Sequence[str] | None,
        columns: Sequence[str] | None,
        short_names: Mapping[str, str] = {},
    ) -> Self:
        """From what a user has asked for."""
        if (condition := all_of(where)) is not None:
            check_filter(condition := renamed(condition, short_names), schema)
        known = {"id": ID, ID: ID} | ({"vector": VECTOR, VECTOR: VECTOR} if schema.dim else {})
        known |= {name: name for name in schema.attributes}
        columns = columns and [short_names.get(name, name) for name in columns]
        for name in (name for name in columns or () if name not in known):
            names = ", ".join(repr(each) for each in known if not each.startswith("$"))
            raise BadRequest(f"unknown column {name!r}; the columns are: {names}")
        return cls(
            condition, None if columns is None else tuple(sorted({known[name] for name in columns} - {ID}))
        )

    def result(self, schema: Schema) -> Schema:
        return schema if self.columns is None else _only(schema, {*self.columns})

    def needs(self, schema: Schema) -> Schema:
        """What must be read."""
        filtered = columns_in(self.where) if self.where else ()
        return schema if self.columns is None else _only(schema, {*self.columns, *filtered})

    def apply(self, share: pa.Table, schema: Schema) -> pa.Table:
        rows = share.select(self.result(schema).arrow().names)
        return rows.filter(filter_mask(self.where, share, schema)) if self.where else rows


def _only(schema: Schema, names: set[str]) -> Schema:
    return replace(
        schema,
        dim=schema.dim if VECTOR in names else 0,
        attributes={name: kind for name, kind in schema.attributes.items() if name in names},
        origins={name: origin for name, origin in schema.origins.items() if name in names},
    )
