"""Pick the k points that best represent a collection of embeddings.

result = medoid.select(vectors, k=1000)                     # in this process
result = medoid.Client().collection("images").select(1000)  # on a cluster
"""

import importlib
from typing import TYPE_CHECKING, Any

from medoid.errors import (
    BadRequest,
    Busy,
    Cancelled,
    Conflict,
    Error,
    Forbidden,
    NotFound,
    TooLarge,
    Unauthorized,
    Unavailable,
)

if TYPE_CHECKING:
    from medoid.client.client import Client
    from medoid.client.collection import Collection
    from medoid.client.job import Job
    from medoid.client.local import Points, dedup, downsample, match, select
    from medoid.client.result import Result
    from medoid.client.verdicts import Verdicts

__all__ = [
    "BadRequest",
    "Busy",
    "Cancelled",
    "Client",
    "Collection",
    "Conflict",
    "Error",
    "Forbidden",
    "Job",
    "NotFound",
    "Points",
    "Result",
    "TooLarge",
    "Unauthorized",
    "Unavailable",
    "Verdicts",
    "dedup",
    "downsample",
    "match",
    "select",
]

# Loaded on first use, so that nodes and `medoid --help` do not pay for them.
_LAZY = {
    "Client": "client",
    "Collection": "collection",
    "Job": "job",
    "Points": "local",
    "Result": "result",
    "Verdicts": "verdicts",
    "dedup": "local",
    "downsample": "local",
    "match": "local",
    "select": "local",
}


def __getattr__(name: str) -> Any:
    if name not in _LAZY:
        raise AttributeError(f"module 'medoid' has no attribute {name!r}")
    return getattr(importlib.import_module(f"medoid.client.{_LAZY[name]}"), name)


def __dir__() -> list[str]:
    return sorted({*globals(), *__all__})
