"""Seeded nonsense for every route in /openapi.json. Each request must get a plain answer, under caps."""

import copy
import json
import random
import re
import resource
import socket
from urllib.parse import quote, urlencode

import numpy as np
import psutil
import pyarrow as pa
import pytest
import urllib3

from medoid.api.jobs import ARROW
from medoid.coordinator.http.bodies import MAX_BODY, MAX_HELD_FOR_TEAM
from medoid.rows.ipc import encode_table
from tests.operations.load import DIM, answer, fill
from tests.support.cluster import eventually

SECONDS_CAP = 60
MEMORY_CAP = 1 << 30
REQUESTS = 3000

NUMBERS = [
    0,
    1,
    -1,
    2,
    7,
    4097,
    200_001,
    2**31,
    2**63 - 1,
    2**63,
    -(2**63) - 1,
    2**64,
    10**400,
    0.5,
    -0.0,
    1e308,
    1e-320,
]
TEXTS = [
    *("", " ", "a", "fuzzed", "v1", "tag", "$id", "auto-1", "a/b", "../a", "%00", "\0", "\n", "é", "\ud800"),
    *(
        "x" * 5000,
        "(" * 3000,
        "tag = 'a'",
        "tag in ()",
        "not " * 500 + "tag is null",
        "{0}%s",
        "1e999",
        "nan",
    ),
]
ODDITIES = [
    None,
    True,
    [],
    {},
    [[]],
    [None],
    {"": {}},
    [1, "a"],
    [[0.0] * DIM],
    ["a"] * 300,
    *NUMBERS,
    *TEXTS,
]
GOOD_BODIES = {
    "/v1/jobs": {"collection": "fuzzed", "snapshot": "v1", "k": 3},
    "/v1/jobs/downsample": {"collection": "fuzzed", "snapshot": "v1", "keep": "30%"},
    "/v1/jobs/dedup": {"collection": "fuzzed", "snapshot": "v1", "threshold": 0.9},
    "/v1/jobs/match": {"collection": "fuzzed", "snapshot": "v1", "against": "fuzzed@v1", "top": 3},
    "/v1/jobs/{job}/against": {"rows": [{"id": 1, "vector": [1.0] * DIM}]},
    "/v1/collections": {"name": "made", "dim": 2, "partitions": 2},
    "/v1/collections/{collection}/rows": {"rows": [{"id": 1, "vector": [1.0] * DIM, "tag": "a"}]},
    "/v1/collections/{collection}/deletes": {"ids": [2]},
    "/v1/collections/{collection}/imports": {"fingerprint": "f"},
    "/v1/tokens": {"team": "a", "role": "read"},
}


class Fuzzer:
    def __init__(self, described, job):
        self.draw = random.Random(7)
        self.schemas = described["components"]["schemas"]
        self.names = {"collection": "fuzzed", "snapshot": "v1", "job": job}
        every = [(m.upper(), path, op) for path, ops in described["paths"].items() for m, op in ops.items()]
        self.operations = every + [each for each in every if each[1] in GOOD_BODIES and each[0] == "POST"] * 5
        vectors = pa.FixedSizeListArray.from_arrays(np.ones(3 * DIM, "f4"), DIM)
        self.arrow = bytes(encode_table(pa.table({"id": [1, 2, 3], "vector": vectors, "tag": list("abc")})))

    def request(self):
        method, template, operation = self.draw.choice(self.operations)
        real = 0 if method == "DELETE" else 0.8  # keep something for the other routes to work on

        def segment(match):
            if match[1] in self.names and self.draw.random() < real:
                return self.names[match[1]]
            odd = [text for text in TEXTS if text not in ("", "fuzzed", "v1")]
            return quote(self.draw.choice(odd), safe="", errors="surrogatepass")

        query = {
            each["name"]: self.value(each["schema"])
            for each in operation["parameters"]
            if each["in"] == "query" and self.draw.random() < 0.2
        }
        target = re.sub(r"{(\w+)}", segment, template) + "?" + urlencode(query, errors="surrogatepass")
        return method, target, *self.body(template, operation.get("requestBody", {}).get("content"))

    def body(self, template, content):
        if not content:
            return None, "text/plain"
        if ARROW in content and self.draw.random() < 0.4:
            return self.mangled(self.arrow), ARROW
        schema = self.resolved(content["application/json"]["schema"])
        message = copy.deepcopy(GOOD_BODIES.get(template, {}))
        fields = list(schema.get("properties", {"any": {}}).items())
        for name, field in self.draw.choices(fields, k=self.draw.randint(0, 3)):
            if (
                name == "rows"
                and isinstance(message[name], list)
                and message[name][:1] == GOOD_BODIES[template][name]
            ):
                message[name][0][self.draw.choice(["id", "vector", *TEXTS])] = self.draw.choice(ODDITIES)
            else:
                message[name] = self.value(field)
        encoded = json.dumps(message).encode()
        (body,) = self.draw.choices([encoded, self.mangled(encoded), b"[" * 50_000], [20, 3, 1])
        return body, "application/json"

    def resolved(self, schema):
        return self.schemas[schema["$ref"].rpartition("/")[2]] if "$ref" in schema else schema

    def value(self, schema):
        """Usually of the right type, so that it gets past the first check."""
        schema = self.resolved(self.draw.choice(schema.get("anyOf", [schema])))
        if self.draw.random() < 0.1:
            return self.draw.choice(ODDITIES)
        if schema.get("type") == "array":
            return [self.value(schema.get("items") or {}) for _ in range(self.draw.randint(0, 3))]
        if schema.get("type") == "object":
            return {self.draw.choice(TEXTS): self.value(schema.get("additionalProperties") or {})}
        fitting = {"integer": NUMBERS, "number": NUMBERS, "string": TEXTS, "boolean": [True, False]}
        return self.draw.choice(schema.get("enum") or fitting.get(schema.get("type"), ODDITIES))

    def mangled(self, data):
        data = bytearray(data)
        for _ in range(self.draw.randint(1, 4)):
            data[self.draw.randrange(len(data))] = self.draw.choice([0, 0x7F, 0xFF, self.draw.randrange(256)])
        return bytes(data[: self.draw.choice([len(data), len(data), self.draw.randrange(len(data))])])


@pytest.fixture(scope="module")
def target(start_shared_cluster):
    """A cluster with one coordinator, which must come through alive, small, and right."""
    cluster = start_shared_cluster(nodes=3, coordinators=1)
    untouched = fill(cluster.client(), "untouched")
    expected, coordinator = answer(untouched), psutil.Process(cluster.pid("coordinator-0"))
    # A runaway must not take the box with it.
    coordinator.rlimit(resource.RLIMIT_DATA, (16 * MEMORY_CAP,) * 2)
    yield cluster
    with open(f"/proc/{coordinator.pid}/status") as status:
        assert int(re.search(r"VmHWM:\s*(\d+)", status.read())[1]) << 10 < MEMORY_CAP
    assert answer(untouched) == expected


def stopped_downloads(cluster):
    cause = "broke off: NotFound('a purge has stopped this download')"
    return sum(cause in line["message"] for line in cluster.log("coordinator"))


def test_no_request_gets_an_internal_error_or_hangs(target):
    fuzzed = fill(target.client(), "fuzzed", rows=200, partitions=2)
    pool = urllib3.connection_from_url(target.urls[0], timeout=SECONDS_CAP, retries=False)
    fuzzer = Fuzzer(pool.request("GET", "/openapi.json").json(), fuzzed.select(k=3).job)
    faults, accepted, stopped = {}, 0, 0
    for _ in range(REQUESTS):
        method, path, body, kind = fuzzer.request()
        if len(path) > 8000:  # the HTTP parser's own limit, tested below
            continue
        headers = {"Authorization": f"Bearer {target.token}", "Content-Type": kind}
        try:
            reply = pool.urlopen(method, path, body, headers)
        except urllib3.exceptions.ProtocolError:
            # Only a download that one of the fuzzer's own purges has stopped may break off.
            stopped += 1
            eventually(lambda count=stopped: stopped_downloads(target) == count, what=f"the cause of {path}")
            continue
        accepted += reply.status == 200
        # Only the refusal that the request's own, short time-out asks for.
        waited = re.search(rb"could not be taken within (\S+) s", reply.data)
        out_of_time = reply.status == 503 and waited and float(waited[1]) < 1
        plain = reply.status == 200 or reply.json()["status"] == reply.status
        if not plain or (reply.status >= 500 and not out_of_time):
            faults.setdefault(reply.data[:90], (method, path[:200], (body or b"")[:300], reply.data[:300]))
    for info in target.client().jobs():
        failure = target.transport().call("GET", f"/v1/jobs/{info.job}?wait=60")["failure"]
        if failure and failure["status"] == 500:
            faults[failure["error"][:90]] = (info.request, failure)
    assert not faults, "\n".join(map(str, faults.values()))
    assert accepted > REQUESTS / 10, "too little got past the first checks to show anything"


def head(cluster, size, more=""):
    return (
        f"POST /v1/jobs HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {cluster.token}\r\n"
        f"Content-Length: {size}\r\n{more}\r\n"
    ).encode()


def connect(cluster, data):
    connection = socket.create_connection(cluster.slots("coordinator")[0].address, SECONDS_CAP)
    connection.sendall(data)
    return connection


def status_of(cluster, data):
    with connect(cluster, data) as connection:
        return int(connection.recv(4096).split()[1])


def test_broken_http_is_refused(target):
    for data in (
        b"\x16\x03\x01\x02\x00" * 20,
        b"GET /" + b"a" * 20_000 + b" HTTP/1.1\r\nHost: x\r\n\r\n",
        b"GET /ping HTTP/1.1\r\nHost: x\r\n" + b"A: b\r\n" * 1000 + b"\r\n",
        head(target, -1),
        head(target, 2, "Transfer-Encoding: chunked\r\n") + b"{}",
        head(target, 2, "Content-Encoding: gzip\r\n") + b"{}",
        head(target, 2).replace(b"/v1/jobs", b"/v1/jobs?\xff=\xfe") + b"{}",
        head(target, 2).replace(b"Bearer ", b"Bearer \xff\xfe") + b"{}",
        head(target, 2).replace(b"/v1/jobs", b"/v1/\xff\xfe") + b"{}",
    ):
        assert status_of(target, data) in (400, 401, 404), data[:100]


def test_a_body_past_the_limit_is_refused_before_it_is_sent(target):
    assert status_of(target, head(target, MAX_BODY + 1)) == 413


def test_stalled_uploads_hold_back_only_their_own_teams_large_requests(target):
    other = target.transport().call("POST", "/v1/tokens", message={"team": "other", "role": "read"})["token"]
    stalled = [connect(target, head(target, MAX_BODY)) for _ in range(MAX_HELD_FOR_TEAM // MAX_BODY)]
    large = head(target, 100_000) + b" " * 100_000
    assert status_of(target, head(target, 2) + b"{}") == 400
    assert status_of(target, large) == 429
    assert status_of(target, large.replace(target.token.encode(), other.encode())) == 400
    for connection in stalled:
        connection.close()
    assert target.client().collections()
    assert status_of(target, large) == 400
