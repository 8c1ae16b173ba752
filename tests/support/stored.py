"""Opening what an earlier release stored, and reading it back."""

import secrets

import pyarrow as pa

from medoid.api.results import with_public_names
from medoid.client.streams import download
from tests.golden import folder, history

# Jobs alone expire by the time of day, which is ever further from that of the recording.
FOR_EVER = 1e9  # the most that a lifetime may be


def reopen(cluster, stored, **retention):
    folder.load_files(cluster, stored)
    folder.load_catalog(cluster, stored)
    return cluster.up(**retention)


def rows(cluster, collection, snapshot=None):
    snapshot = snapshot or cluster.client().collection(collection).snapshot(secrets.token_hex(4)).name
    pieces = download(cluster.transport(), f"/v1/collections/{collection}/snapshots/{snapshot}/rows")
    table = with_public_names(pa.concat_tables(pieces))
    assert len(table["id"].unique()) == len(table)
    return history.by_id(table)


def holds(found, recorded):
    """Whether every recorded field has its old value. A later release may add others."""
    if isinstance(recorded, dict):
        return all(name in found and holds(found[name], value) for name, value in recorded.items())
    if isinstance(recorded, list):
        return len(found) == len(recorded) and all(map(holds, found, recorded))
    return found == recorded
