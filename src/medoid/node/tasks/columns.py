"""The attributes that a task loads with its share. Its plan counts only vectors and short IDs."""

from msgspec.structs import replace

from medoid.jobs.kinds import kind_named
from medoid.protocol.files import PartitionRef
from medoid.protocol.tasks import Order, Start
from medoid.rows.schema import ARROW_TYPES


def with_needed_columns(order: Order, start: Start) -> Start:
    if not (start.partition and (schema := start.partition.schema).attributes):
        return start
    job = order.unpack_job()
    named = kind_named(job.kind).attributes(job)
    attributes = {name: kind for name, kind in schema.attributes.items() if name in named}
    return replace(start, partition=replace(start.partition, schema=replace(schema, attributes=attributes)))


def attribute_bytes(partition: PartitionRef | None) -> int:
    """At most what its attributes take. Texts may be all that its files hold beside the vectors."""
    if partition is None:
        return 0
    schema = partition.schema
    vectors = partition.rows * schema.dim * ARROW_TYPES[schema.vector_type].byte_width
    texts = max(partition.size - vectors, 0) if "string" in schema.attributes.values() else 0
    entries = sum(2 * join.size for join in partition.joins if join.names.keys() & schema.attributes.keys())
    return texts + entries + 8 * partition.rows * len(schema.attributes)


def row_bytes(partition: PartitionRef | None) -> int:
    """At most what the mean row takes, if its ID may be long."""
    if partition is None or partition.schema.id_type != "string":
        return 0
    return partition.size // max(partition.rows, 1)
