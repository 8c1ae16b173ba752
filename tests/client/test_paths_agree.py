"""After drawn writes, every way to ask a drawn question gives one answer, or one refusal."""

import json
import random

import pyarrow.parquet as pq
import pytest

import medoid
from tests.client.helpers import attempt, cli, table_of, write_ids
from tests.faults import model
from tests.faults.draws import draw_numbers, draw_request
from tests.faults.user import as_options
from tests.support.bare_http import answered

pytestmark = pytest.mark.simulated

_FIGURES = "ids", "gains", "represents", "value", "points", "snapshot_digest"
_LISTS = "ids", "given", "exclude", "candidates_ids", "represent_ids"
REFUSED = "refused"


class Ways:
    """A collection that was written through all three interfaces, and a file with what it must hold."""

    def __init__(self, cluster, client, shape, folder):
        self._cluster, self._shape, self._folder = cluster, shape, folder
        options = {name: getattr(shape, name) for name in ("id_type", "vector_type", "partitions")}
        self.collection = client.create_collection(
            shape.name, shape.dim, attributes=model.ATTRIBUTES, **options
        )
        self._versions, self.file = {}, folder / "due.parquet"

    def write(self, rng):
        self._insert(rng, list(range(self._shape.rows)), 0)
        for version in range(1, 10):
            if rng.random() < 0.6:
                self._insert(rng, draw_numbers(rng, self._shape), version)
            elif numbers := [each for each in draw_numbers(rng, self._shape) if each >= model.PERMANENT]:
                self._delete(rng, numbers)
        pq.write_table(self._table(list(self._versions), list(self._versions.values())), self.file)

    def _table(self, numbers, versions):
        rows = self._shape.make(numbers, versions)
        return table_of(rows.vectors, self._shape.ids(numbers), **rows.attributes())

    def _insert(self, rng, numbers, version):
        self._versions |= dict.fromkeys(numbers, version)
        table, name = self._table(numbers, version), self._shape.name
        if (way := rng.choice(["python", "command", "http"])) == "python":
            self.collection.insert(table)
        elif way == "command":
            pq.write_table(table, path := self._folder / f"{version}.parquet")
            cli("import", name, path)
        else:
            vectors = self._shape.make(numbers, version).vectors.tolist()
            rows = zip(table.drop_columns("emb").to_pylist(), vectors, strict=True)
            self._http("POST", f"collections/{name}/rows", {"rows": [row | {"vector": v} for row, v in rows]})

    def _delete(self, rng, numbers):
        self._versions = {each: self._versions[each] for each in self._versions.keys() - set(numbers)}
        ids, name = self._shape.ids(numbers), self._shape.name
        if (way := rng.choice(["python", "command", "http"])) == "python":
            self.collection.delete(ids)
        elif way == "command":
            cli("delete", name, "--ids", write_ids(self._folder / "gone.txt", ids), "--allow-unmatched")
        else:
            self._http("POST", f"collections/{name}/deletes", {"ids": ids})

    def _http(self, *request):
        reply = answered(self._cluster, *request)
        if reply.status == 400:
            raise medoid.BadRequest(reply.json()["error"])
        assert reply.status < 300, reply.data
        return reply

    def _job(self, route, options):
        job = self._http("POST", route, {"collection": self._shape.name, **options}).json()
        while job["state"] == "running":
            job = self._http("GET", f"jobs/{job['job']}?wait=60").json()
        return f"jobs/{job['job']}"

    def _commands(self, kind, options, *more):
        """On the cluster, and on the file."""
        words = []
        for name, value in options.items():
            words.append("-k" if name == "k" else f"--{name.replace('_', '-')}")
            if name in _LISTS:
                words.append(write_ids(self._folder / f"{name}.txt", value))
            elif value is not True:
                words.append(",".join(value) if name == "columns" else value)
        in_process = "--from", self.file, "--partitions", self._shape.partitions
        for source in (self._shape.name, "--recompute"), in_process:
            ran = attempt(kind, *source, *words, *more)
            assert ran.code in (0, 2), ran.err
            yield ran

    def picks(self, options):
        kind, rest = "score" if "ids" in options else "select", dict(options)
        first = rest.pop("ids" if kind == "score" else "k")

        def figures(ask):
            try:
                found = ask()
            except medoid.BadRequest:
                return REFUSED
            return {name: found[name] for name in _FIGURES} | {"columns": found.get("columns") or {}}

        points = medoid.Points.read(self.file, partitions=self._shape.partitions)
        for rows in self.collection, points:
            yield figures(lambda rows=rows: json.loads(getattr(rows, kind)(first, **rest).to_json()))
        yield figures(
            lambda: self._http("GET", self._job("jobs", options | {"recompute": True}) + "/result").json()
        )
        for ran in self._commands(kind, options, "--json"):
            yield REFUSED if ran.code else figures(lambda ran=ran: json.loads(ran.out))

    def verdicts(self, kind, options):
        points = medoid.Points.read(self.file, partitions=self._shape.partitions)
        for rows in self.collection, points:
            yield getattr(rows, kind)(**options).to_arrow().to_pylist()
        lines = self._http("GET", self._job(f"jobs/{kind}", options) + "/rows").data.splitlines()
        yield list(map(json.loads, lines))
        for ran in self._commands(kind, options, "--out", out := self._folder / "verdicts.parquet"):
            assert not ran.code, ran.err
            yield pq.read_table(out).to_pylist()


@pytest.mark.parametrize("seed", range(4))
def test_every_way_gives_the_same(cluster, client, name, tmp_path, seed):
    rng = random.Random(seed)
    types = {"id_type": ["int64", "string"][seed % 2], "vector_type": ["float32", "float16"][seed // 2 % 2]}
    shape = model.Shape(name, "", 2 * model.PERMANENT, 12, rng.choice([1, 5, 16]), 0, **types)
    (ways := Ways(cluster, client, shape, tmp_path)).write(rng)

    firsts = []
    for _ in range(8):
        first, *others = ways.picks(options := as_options(shape, draw_request(rng, shape)))
        assert others == [first] * 4, options
        firsts.append(first)
    assert firsts.count(REFUSED) < 3

    for kind, options in ("dedup", {"threshold": 0.95, "prefer": "clicks"}), ("downsample", {"keep": 17}):
        options |= {"seed": seed, "where": rng.choice(list(model.FILTERS))}
        first, *others = ({row["id"]: row for row in rows} for rows in ways.verdicts(kind, options))
        assert first and others == [first] * 4, options

    digest = ways.collection.snapshot("last").digest
    cli("export", f"{name}@last", tmp_path / "export")
    cli("import", f"{name}-again", tmp_path / "export")
    assert client.collection(f"{name}-again").snapshot().digest == digest
