"""The headers, most of which make it safe to send a request late or again. All are optional."""

NOW = "Medoid-Now"
"""In every reply: the cluster's clock and the catalog's revision, as TICKET.REVISION."""

REQUEST = "Medoid-Request"
"""TICKET.REVISION.ID: the last NOW that the sender saw, and an ID that every retry repeats."""
REQUEST_PATTERN = r"^([0-9]{1,12})\.([0-9]{1,18})\.([A-Za-z0-9_-]{1,64})\Z"
LONG_AGO = "0.0"
"""Stands for NOW until a reply has come."""

COLLECTION = "Medoid-Collection"
"""The uid of the collection that the request means, whose name may have gone to another."""

ID_COLUMNS = "Medoid-Id-Columns"
"""With the beginning of an import: a JSON list of the columns that its IDs were taken from.

It is no field of the message, which release 0.3.0 would refuse."""
LEFT_OUT_COLUMNS = "Medoid-Left-Out-Columns"
"""Likewise, the columns of its files that it does not store. A list of IDs must not be cut from those."""
MAX_NOTED_COLUMNS = 2048
"""Bytes of JSON in each of the two, past which the columns count as unknown."""

SENT = "Medoid-Sent"
"""With the end of an import: `Sent`, as JSON. The import stays unfinished if the cluster lacks any of it."""

USER = "Medoid-User"
"""With an export by the nodes: `User`, as JSON. The files are then as private as that user's own."""

SKIP = "Medoid-Skip"
"""How many of a stream's first rows to leave out. A reply that has done so repeats it."""
