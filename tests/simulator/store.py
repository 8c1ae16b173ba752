"""etcd's keys, revisions and leases, in memory, behind the part of its JSON gateway that medoid uses.

test_store.py holds it to the answers of a real etcd.
"""

import bisect
import operator
import time
from base64 import b64decode, b64encode

_MOST_OPS = 128
_LEAST_TTL = 2
_COMPACTED = 11, "mvcc: required revision has been compacted"
_FUTURE = 11, "mvcc: required revision is a future revision"
_NO_LEASE = 5, "requested lease not found"
_FIELDS = {"MOD": "mod_revision", "CREATE": "create_revision", "VALUE": "value", "LEASE": "lease"}
_TESTS = {"EQUAL": operator.eq, "LESS": operator.lt, "GREATER": operator.gt}


class _Refusal(Exception):
    pass


class Store:
    """As in the gateway's JSON, numbers are text, and whatever is zero, false or empty is left out."""

    def __init__(self, note=lambda *_: None):
        self.revision, self._compacted = 1, 0
        self._note = note
        self._keys = []
        self._versions = {}  # by key: each revision that wrote it, with its record or None
        self._leases = {}
        self._last_lease = 7_000_000_000_000_000_000
        self._has_written = False

    def call(self, path, body):
        answer = {
            "kv/txn": self._txn,
            "kv/range": self._range,
            "kv/put": lambda put: self._put(self._checked(put)),
            "kv/deleterange": self._delete,
            "kv/compaction": self._compact,
            "lease/grant": self._grant,
            "lease/keepalive": self._keep_alive,
            "lease/revoke": self._revoke,
            "lease/timetolive": self._time_to_live,
        }[path.replace("kv/lease", "lease")]
        try:
            reply = answer(body)
        except _Refusal as refusal:
            code, message = refusal.args
            return {"code": code, "message": f"etcdserver: {message}"}
        self._commit()
        return reply | {"header": self._header()}

    def events(self, watch):
        """What a watch is told of the past, or None if that has been compacted."""
        if (start := int(watch["start_revision"])) < self._compacted:
            return None
        found = [
            (at, {"kv": record} if record else {"type": "DELETE", "kv": _tombstone(key, at)})
            for key in self._keys_in(watch)
            for at, record in self._versions[key]
            if at >= start
        ]
        return [event for _, event in sorted(found, key=operator.itemgetter(0))]

    def end_leases(self):
        """Those whose time is up. etcd looks twice a second."""
        for lease in [name for name, lease in self._leases.items() if lease.end < time.monotonic()]:
            self.call("lease/revoke", {"ID": lease})

    def renew_leases(self):
        """As a new leader does."""
        for lease in self._leases.values():
            lease.renew()

    def _header(self):
        return {"revision": str(self.revision + self._has_written)}

    def _commit(self):
        self.revision, self._has_written = self.revision + self._has_written, False

    def _keys_in(self, span):
        start, stop = _bounds(span)
        first = bisect.bisect_left(self._keys, start)
        return self._keys[first : None if stop is None else bisect.bisect_left(self._keys, stop, first)]

    def _records_in(self, span, revision=0):
        for key in self._keys_in(span):
            for at, record in reversed(self._versions[key]):
                if at <= revision or not revision:
                    if record:
                        yield key, record
                    break

    def _write(self, key, record):
        if key not in self._versions:
            bisect.insort(self._keys, key)
        versions = self._versions.setdefault(key, [])
        if versions and (old := versions[-1][1]) and (lease := self._leases.get(old.get("lease"))):
            lease.keys.remove(key)
        if record and "lease" in record:
            self._leases[record["lease"]].keys.add(key)
        versions.append((self.revision + 1, record))
        self._has_written = True
        self._note(key, record and b64decode(record.get("value", "")))

    def _range(self, query):
        self._check_revision(query)
        found = [record for _, record in self._records_in(query, int(query.get("revision", 0)))]
        shown = [] if query.get("count_only") else found[: int(query.get("limit", 0)) or None]
        parts = {"kvs": shown, "more": 0 < len(shown) < len(found), "count": found and str(len(found))}
        return {"header": self._header(), **{name: part for name, part in parts.items() if part}}

    def _put(self, put):
        key, now = b64decode(put["key"]), str(self.revision + 1)
        _, old = next(self._records_in(put), (key, {"create_revision": now, "version": 0}))
        record = {
            "key": put["key"],
            "create_revision": old["create_revision"],
            "mod_revision": now,
            "version": str(int(old["version"]) + 1),
            **({"value": put["value"]} if put.get("value") else {}),
        }
        self._write(key, record | ({"lease": str(put["lease"])} if int(put.get("lease", 0)) else {}))
        return {"header": self._header()}

    def _delete(self, span):
        for key, _ in (found := list(self._records_in(span))):
            self._write(key, None)
        return {"header": self._header(), **({"deleted": str(len(found))} if found else {})}

    def _txn(self, txn):
        """Every compare is judged, and every operation checked, before anything is written."""
        _check_size(txn, _MOST_OPS)
        for branch in ("success", "failure"):
            _writes_of(txn.get(branch, ()))
        return self._apply(self._choose(txn))

    def _choose(self, txn):
        holds, steps = all(map(self._holds, txn.get("compare", ()))), []
        for op in txn.get("success" if holds else "failure", ()):
            ((kind, request),) = op.items()
            if kind == "request_txn":
                steps.append(("response_txn", self._apply, self._choose(request)))
            elif kind == "request_range":
                self._check_revision(request)
                steps.append(("response_range", self._range, request))
            elif kind == "request_put":
                steps.append(("response_put", self._put, self._checked(request)))
            else:
                steps.append(("response_delete_range", self._delete, request))
        return holds, steps

    def _apply(self, chosen):
        holds, steps = chosen
        parts = {"succeeded": holds, "responses": [{name: step(request)} for name, step, request in steps]}
        return {"header": {}, **{name: part for name, part in parts.items() if part}}

    def _holds(self, compare):
        field = _FIELDS[compare["target"]]
        read = b64decode if field == "value" else int
        found = [
            read(record.get(field, "" if field == "value" else 0)) for _, record in self._records_in(compare)
        ]
        if not found and field == "value":
            return False
        return all(_TESTS[compare["result"]](each, read(compare[field])) for each in found or [0])

    def _checked(self, put):
        if int(lease := put.get("lease", 0)) and str(lease) not in self._leases:
            raise _Refusal(*_NO_LEASE)
        return put

    def _check_revision(self, query):
        if (revision := int(query.get("revision", 0))) > self.revision:
            raise _Refusal(*_FUTURE)
        if 0 < revision < self._compacted:
            raise _Refusal(*_COMPACTED)

    def _compact(self, request):
        if (revision := int(request["revision"])) <= self._compacted:
            raise _Refusal(*_COMPACTED)
        self._check_revision(request)
        self._compacted = revision
        for versions in self._versions.values():
            del versions[: max(0, bisect.bisect_right(versions, revision, key=operator.itemgetter(0)) - 1)]
        return {}

    def _grant(self, request):
        self._last_lease += 1
        lease = self._leases[str(self._last_lease)] = _Lease(max(int(request["TTL"]), _LEAST_TTL))
        return {"ID": str(self._last_lease), "TTL": str(lease.seconds)}

    def _keep_alive(self, request):
        if (lease := self._leases.get(str(request["ID"]))) and lease.end >= time.monotonic():
            lease.renew()
            return {"result": {"ID": str(request["ID"]), "TTL": str(lease.seconds)}}
        return {"result": {"ID": str(request["ID"])}}

    def _revoke(self, request):
        if not (lease := self._leases.pop(str(request["ID"]), None)):
            raise _Refusal(*_NO_LEASE)
        for key in sorted(lease.keys):
            self._write(key, None)
        return {}

    def _time_to_live(self, request):
        if not (lease := self._leases.get(str(request["ID"]))):
            return {"ID": str(request["ID"]), "TTL": "-1"}
        left = int(lease.end - time.monotonic())
        return {"ID": str(request["ID"]), "TTL": str(left), "grantedTTL": str(lease.seconds)}


class _Lease:
    def __init__(self, seconds):
        self.seconds, self.keys = seconds, set()
        self.renew()

    def renew(self):
        self.end = time.monotonic() + self.seconds


def _tombstone(key, revision):
    return {"key": b64encode(key).decode(), "mod_revision": str(revision)}


def _bounds(span):
    """The first key, and the first that is past the span, if any is."""
    start = b64decode(span["key"])
    stop = b64decode(span["range_end"]) if "range_end" in span else start + b"\0"
    return start, None if stop == b"\0" else stop


def _check_size(txn, room):
    room -= max(len(txn.get(part, ())) for part in ("compare", "success", "failure"))
    if room < 0:
        raise _Refusal(3, "too many operations in txn request")
    for op in (*txn.get("success", ()), *txn.get("failure", ())):
        if "request_txn" in op:
            _check_size(op["request_txn"], room)


def _writes_of(ops):
    """The keys that they may put, and the spans that they may delete. No key may be written twice."""
    puts, deletes = set(), [_bounds(op["request_delete_range"]) for op in ops if "request_delete_range" in op]

    def add(keys):
        for key in keys:
            if key in puts or any(start <= key and (stop is None or key < stop) for start, stop in deletes):
                raise _Refusal(3, "duplicate key given in txn request")
            puts.add(key)

    for nested in (op["request_txn"] for op in ops if "request_txn" in op):
        then, otherwise = (_writes_of(nested.get(branch, ())) for branch in ("success", "failure"))
        add(then[0] | otherwise[0])
        deletes += then[1] + otherwise[1]
    add(b64decode(op["request_put"]["key"]) for op in ops if "request_put" in op)
    return puts, deletes
