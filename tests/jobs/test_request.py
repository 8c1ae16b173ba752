import math

import msgspec
import numpy as np
import pytest

from medoid.errors import BadRequest
from medoid.jobs.kinds import resolve
from medoid.jobs.request import Request, with_default_parameter
from medoid.rows.schema import Schema

SCHEMA = Schema(dim=4, attributes={"source": "string", "clicks": "int64"})


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"k": 0}, "k must be from 1 to 200,000, not 0"),
        ({"k": 200_001}, "k must be from 1 to 200,000, not 200,001"),
        ({"k": 2.5}, "k cannot be 2.5"),
        ({"k": True}, "k cannot be True"),
        ({"objective": "l2"}, "objective cannot be 'l2'"),
        ({"routing": "ring"}, "routing cannot be 'ring'"),
        ({"gamma": 1.0}, "gamma belongs to the rbf objective, but the objective is cosine"),
        ({"objective": "rbf", "threshold": 0.5}, "threshold belongs to the coverage objective"),
        *(({"objective": "rbf", "gamma": bad}, "above 0") for bad in (0, -1, math.nan, math.inf)),
        *(({"objective": "coverage", "threshold": bad}, "from -1 to 1") for bad in (-2, 1.01, math.nan)),
        ({"gamma": "auto"}, "gamma belongs to the rbf objective"),
        ({"objective": "rbf", "gamma": "best"}, "gamma cannot be 'best'"),
        *(({"min_gain": bad}, "least gain must be") for bad in (-1, math.nan, math.inf)),
        ({"seed": -1}, "seed must be"),
        ({"seed": 2**64}, "seed must be"),
        ({"merge_capacity": 0}, "merge capacity must be"),
        ({"columns": ("url",)}, "unknown column 'url'; the columns are: 'clicks', 'source'"),
        ({"columns": "source"}, "columns cannot be 'source'"),
        ({"weight": "size"}, "unknown column 'size'"),
        ({"weight": "source"}, "must hold numbers, but its type is string"),
        ({"where": "size > 3"}, "size"),
        ({"where": "source > 3"}, "source"),
    ],
)
def test_a_bad_request_is_refused_with_its_cause(fields, message):
    with pytest.raises(BadRequest) as refusal:
        resolve(Request(**{"k": 5, **fields}), "select", SCHEMA)
    assert message in str(refusal.value)


@pytest.mark.parametrize("objective", ["cosine", "rbf", "coverage"])
def test_a_resolved_request_is_complete_and_stays_as_it_is(objective):
    request = resolve(Request(k=5, objective=objective), "select", SCHEMA)
    assert request.routing and request.merge_capacity
    recorded = with_default_parameter(request)
    assert (recorded.gamma is not None, recorded.threshold is not None) == (
        objective == "rbf",
        objective == "coverage",
    )
    assert (
        resolve(msgspec.json.decode(msgspec.json.encode(request), type=Request), "select", SCHEMA) == request
    )


def test_equal_requests_resolve_to_equal_bytes():
    loose = Request(k=np.int64(5), objective="rbf", gamma=2, columns=["source", "source"])
    strict = Request(k=5, objective="rbf", gamma=2.0, columns=("source",))
    assert len({msgspec.json.encode(resolve(request, "select", SCHEMA)) for request in (loose, strict)}) == 1


def test_other_jobs_ignore_what_steers_picking():
    assert resolve(Request(k=5, seed=3, routing="hash"), "score", SCHEMA) == Request()
