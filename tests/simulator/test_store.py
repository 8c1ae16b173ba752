"""The catalog in memory answers as etcd does. Both get the same requests, and the replies must be equal."""

import json
import random
import socket
import subprocess
import time
from base64 import b64encode

import pytest
import urllib3

from medoid.keeper.program import environment, find_etcd
from tests.simulator.store import Store
from tests.simulator.world import World
from tests.support.cluster import eventually

NO_LEASE = "12345"


class RealStore:
    """One member, with no keeper, so that nobody else writes."""

    def __init__(self, url):
        self._url, self._http = url, urllib3.PoolManager(retries=False, timeout=60)

    def call(self, path, body):
        return json.loads(self._http.request("POST", f"{self._url}/v3/{path}", json=body).data)

    def is_ready(self):
        try:
            return "header" in self.call("kv/range", {"key": text("a")})
        except urllib3.exceptions.HTTPError:
            return False

    def events(self, watch):
        """Until a last write, which the watch must cover."""
        last, events = self.call("kv/range", watch)["header"]["revision"], []
        request = {"create_request": watch}
        with self._http.request(
            "POST", f"{self._url}/v3/watch", json=request, preload_content=False
        ) as stream:
            for line in stream.read_chunked():
                if (reply := json.loads(line)["result"]).get("canceled"):
                    return None
                events += reply.get("events", ())
                if events and events[-1]["kv"]["mod_revision"] == last:
                    return events

    def end_leases(self):
        pass


@pytest.fixture
def real(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as one, socket.create_server(("127.0.0.1", 0)) as two:
        url, peer = (f"http://127.0.0.1:{each.getsockname()[1]}" for each in (one, two))
    flags = {"data-dir": tmp_path, "listen-client-urls": url, "advertise-client-urls": url}
    flags |= {
        "listen-peer-urls": peer,
        "initial-advertise-peer-urls": peer,
        "initial-cluster": f"default={peer}",
    }
    with subprocess.Popen(find_etcd().command(flags), env=environment(), stderr=subprocess.DEVNULL) as etcd:
        try:
            eventually((store := RealStore(url)).is_ready, what="etcd")
            yield store
        finally:
            etcd.kill()


def text(word):
    return b64encode(word.encode()).decode()


class Requests:
    """Over so few keys that compares go both ways, and writes collide."""

    def __init__(self, seed):
        self._random = random.Random(seed)
        self.revision, self.leases = 1, [NO_LEASE]

    def draw(self):
        choose = self._random.choice
        draws = 20 * [lambda: ("kv/txn", self._txn(2))] + [
            lambda: ("kv/range", self._range(self._some_revision())),
            lambda: ("kv/range", self._range(self._some_revision())),
            lambda: ("kv/txn", {"success": [{"request_range": self._range(self._some_revision())}]}),
            lambda: ("kv/put", self._put()),
            lambda: ("kv/deleterange", self._span()),
            lambda: ("kv/compaction", {"revision": max(1, self._some_revision() - 3)}),
            lambda: ("lease/grant", {"TTL": choose([3000, 9_000_000_000])}),
            lambda: (choose(["lease/keepalive", "lease/revoke", "kv/lease/revoke"]), {"ID": self._lease()}),
        ]
        return choose(draws)()

    def _some_revision(self):
        return max(1, self.revision + self._random.randint(-12, 1))

    def _lease(self):
        return self._random.choice(self.leases[-3:])

    def _key(self):
        return self._random.choice("abcdef") + self._random.choice(["", "/1", "/2", "/3"])

    def _span(self):
        key, kind = self._key(), self._random.random()
        ends = {"range_end": text(key[0] + "0" if kind < 0.3 else max(key + "0", self._key()))}
        return {"key": text(key), **(ends if kind < 0.4 else {})}

    def _range(self, revision=0):
        extra = self._random.choice([{}, {}, {"limit": 2}, {"count_only": True}])
        return {**self._span(), **extra, "revision": revision}

    def _put(self):
        lease = self._lease() if self._random.random() < 0.2 else "0"
        return {"key": text(self._key()), "value": text(self._random.choice([*"xyz", ""])), "lease": lease}

    def _compare(self):
        choose = self._random.choice
        against = [
            {"target": "MOD", "mod_revision": choose([0, self._some_revision()])},
            {"target": "CREATE", "create_revision": choose([0, self._some_revision()])},
            {"target": "VALUE", "value": text(choose("xyz"))},
            {"target": "LEASE", "lease": choose(["0", self._lease()])},
        ]
        compare = choose(against)
        results = ["EQUAL"] if compare["target"] == "LEASE" else ["EQUAL", "LESS", "GREATER"]
        return {**self._span(), **compare, "result": choose(results)}

    def _op(self, depth):
        kinds = [("request_put", self._put)] * 4 + [("request_range", self._range)] * 3
        kinds += [
            ("request_delete_range", self._span),
            *[("request_txn", lambda: self._txn(depth - 1))] * depth,
        ]
        kind, make = self._random.choice(kinds)
        return {kind: make()}

    def _txn(self, depth):
        count = self._random.randrange
        branches = {branch: [self._op(depth) for _ in range(count(4))] for branch in ("success", "failure")}
        return {"compare": [self._compare() for _ in range(count(3))], **branches}


def renamed(message, names):
    if isinstance(message, dict):
        return {key: renamed(value, names) for key, value in message.items()}
    if isinstance(message, list):
        return [renamed(value, names) for value in message]
    return names.get(message, message)


def essence(reply):
    """Without what the client never reads, and what differs between etcd's versions."""
    if isinstance(reply, list):
        return list(map(essence, reply))
    if not isinstance(reply, dict):
        return reply
    if "code" in reply:
        return reply["code"], reply["message"]
    left_out = {"cluster_id", "member_id", "raft_term"}
    for name in ("response_txn", "response_put", "response_delete_range", "result"):
        if name in reply:
            return {name: essence({key: part for key, part in reply[name].items() if key != "header"})}
    return {key: essence(value) for key, value in reply.items() if key not in left_out}


@pytest.mark.parametrize("seed", range(2))
def test_random_requests_get_etcds_replies(real, seed):
    store, requests, real_names, refusals = Store(), Requests(seed), {}, set()
    everything = {"key": text("a"), "range_end": text("z")}
    for turn in range(1500):
        path, body = requests.draw()
        ours, theirs = store.call(path, body), real.call(path, renamed(body, real_names))
        if path == "lease/grant":
            requests.leases.append(ours["ID"])
            real_names[ours["ID"]] = theirs["ID"]
        assert essence(renamed(ours, real_names)) == essence(theirs), (turn, path, body)
        requests.revision = store.revision
        refusals.add(ours.get("message"))
        if turn % 50 == 49:
            for each in store, real:
                each.call("kv/put", {"key": text("last"), "value": text("x")})
            watch = {**everything, "start_revision": max(1, store.revision - turn // 50)}
            ours, theirs = renamed(store.events(watch), real_names), real.events(watch)
            assert by_revision(ours) == by_revision(theirs)
    assert store.revision > 300 and len(refusals - {None}) == 4


def by_revision(events):
    """The order within a revision is not kept, and no key is written twice in one."""
    return events and sorted(events, key=lambda event: (int(event["kv"]["mod_revision"]), event["kv"]["key"]))


@pytest.mark.parametrize(("outer", "inner"), [(128, 0), (129, 0), (64, 63), (64, 64)])
def test_both_take_as_many_operations(real, outer, inner):
    def reads(count):
        return [{"request_range": {"key": text("a")}}] * count

    txn = {"success": reads(outer) + [{"request_txn": {"failure": reads(inner)}}] * bool(inner)}
    assert essence(Store().call("kv/txn", txn)) == essence(real.call("kv/txn", txn))


def outlive_a_lease(store):
    lease = store.call("lease/grant", {"TTL": 3})["ID"]
    store.call("kv/put", {"key": text("a"), "value": text("x"), "lease": lease})
    assert store.call("kv/lease/timetolive", {"ID": lease})["grantedTTL"] == "3"
    renewed = time.monotonic()
    assert store.call("lease/keepalive", {"ID": lease})["result"]["TTL"] == "3"
    eventually(lambda: store.end_leases() or "kvs" not in store.call("kv/range", {"key": text("a")}))
    assert time.monotonic() - renewed >= 3
    assert store.call("kv/lease/timetolive", {"ID": lease})["TTL"] == "-1"
    assert "TTL" not in store.call("lease/keepalive", {"ID": lease})["result"]
    assert store.call("lease/grant", {"TTL": 1})["TTL"] == "2"
    return store.call("kv/range", {"key": text("a")})["header"]["revision"]


def test_a_lease_ends_alike(real):
    with World():
        ours = outlive_a_lease(Store())
    assert ours == outlive_a_lease(real)
