"""Taking IDs and the names of groups out of the files of a job that outlasts a purge."""

import secrets

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from medoid.api.jobs import Failure
from medoid.jobs.request import Request
from medoid.jobs.shares.lookup import NOT_THERE
from medoid.rows.ipc import encode_table

_QUOTED = 90  # characters of an ID that give it away, if a reason is cut short


def list_without(table: pa.Table, ids: pa.ChunkedArray) -> pa.Buffer | None:
    """None if it has none of them. Each gives way to a random ID, so the job's answer is the same."""
    listed = table.column(0).combine_chunks()
    purged = pc.is_in(listed, ids.combine_chunks())
    if not pc.any(purged).as_py():
        return None
    nobody = secrets.randbits(64) - 2**63 if pa.types.is_integer(listed.type) else secrets.token_hex(16)
    ids = pc.if_else(purged, pa.scalar(nobody, listed.type), listed)
    return encode_table(pa.table([ids, *table.columns[1:]], schema=table.schema))


def groups_in(request: bytes) -> set[str | None]:
    return {name for name, _ in msgspec.json.decode(request, type=Request).group_parameters or ()}


def without_groups(request: bytes) -> bytes:
    """Any of their names may be the value of a purged row."""
    whole = msgspec.json.decode(request, type=Request)
    return msgspec.json.encode(replace(whole, group_parameters=msgspec.UNSET))


def reason_without(content: bytes, ids: pa.ChunkedArray) -> bytes | None:
    """None unless it quotes one of them, which it can do only among the IDs that were not found."""
    failure = msgspec.json.decode(content, type=Failure)
    cause, _, examples = failure.error.partition(f"{NOT_THERE}: ")
    quoted = (
        examples.replace(",", " ").replace(".", " ").split() if pa.types.is_integer(ids.type) else examples
    )
    if not (examples and any(repr(one)[:_QUOTED] in quoted for one in ids.to_pylist())):
        return None
    return msgspec.json.encode(replace(failure, error=f"{cause}{NOT_THERE}. A purge has erased the examples"))
