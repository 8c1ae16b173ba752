"""Random tables of Lance, Delta and Iceberg, with random columns and pasts.

The model is each table's own library. By its path, as an object and as the nodes read it, a table must give
just the rows that the library gives. A table that has only gained rows must keep what it is known by.

python -m tests.search.reading FIRST_SEED HISTORIES
"""

import datetime
import itertools
import random
import sys
import tempfile
import warnings
from decimal import Decimal
from pathlib import Path

import msgspec
import pyarrow as pa

import medoid
from medoid.client.options import open_files
from medoid.pool import Pool
from medoid.protocol.transfers import Reach
from medoid.readers import ReadOptions
from medoid.readers.confinement import Confinement
from medoid.readers.formats import Open
from medoid.readers.headers import ReaderHeader, ShardHeader
from medoid.readers.source import checked_source, lay_out
from medoid.rows.schema import ID, VECTOR
from tests.support.lake import Delta, Iceberg, Lance, points

_NOON = datetime.datetime(2024, 1, 1, 12)
_TYPES = {
    "small": (pa.int32(), [0, -7, 1 << 30]),
    "share": (pa.float64(), [0.5, -1e300]),
    "is_new": (pa.bool_(), [True, False]),
    "site": (pa.string(), ["a b/%41", "é#?", "x=y"]),
    "day": (pa.date32(), [_NOON.date(), datetime.date(1969, 12, 31)]),
    "at": (pa.timestamp("us"), [_NOON]),
    "price": (pa.decimal128(9, 2), [Decimal("1.50"), Decimal("-2.25")]),
    "origin": (pa.struct({"n": pa.int64(), "s": pa.string()}), [{"n": 1, "s": None}, {"n": None, "s": "é"}]),
}
_STEPS = {"append": 4, "delete": 3, "overwrite": 0.5, "update": 1, "add_column": 2, "drop_column": 1}
_STEPS |= {"tidy": 1.5, "tag": 1}


class History:
    def __init__(self, folder, draw):
        self._draw, self._folder, self._next = draw, folder, itertools.count()
        self.kind, self._past = draw.choice([Lance, Delta, Iceberg]), {}
        self._columns = {name: _TYPES[name] for name in draw.sample(list(_TYPES), draw.randint(0, 5))}
        self._key = draw.choice(["id", "id", "n"])  # without IDs, the rows are numbered
        parted = [name for name in self._columns if name in ("site", "day", "is_new") and draw.random() < 0.5]
        options = {
            Lance: {"max_rows_per_file": draw.choice([4, 99]), "enable_stable_row_ids": draw.random() < 0.3},
            Delta: {"partition_by": parted},
            Iceberg: {"format-version": draw.choice("12"), "commit.manifest-merge.enabled": "true"}
            | {"commit.manifest.min-count-to-merge": draw.choice(["2", "99"])},
        }[self.kind]
        self._table = self.kind(folder / draw.choice(["t", "a b", "tree/t"]), self._rows(), **options)
        if self.kind is Iceberg:
            with self._table.open().update_spec() as change:
                for name in parted:
                    change.add_identity(name)

    def _rows(self):
        ids = [next(self._next) for _ in range(self._draw.randint(1, 12))]
        own = {
            name: pa.array(self._draw.choices([*values, None], k=len(ids)), kind)
            for name, (kind, values) in self._columns.items()
        }
        return points(ids, **own).rename_columns({"id": self._key})

    def _some(self):
        ids = self._table.read()[self._key].to_pylist()
        chosen = self._draw.sample(ids, self._draw.randint(0, len(ids) - 1))
        return chosen and f"{self._key} in ({', '.join(map(str, chosen))})"

    def append(self):
        before = self._known_by()
        self._table.append(self._rows())
        assert self._known_by()[: len(before)] == before

    def _known_by(self):
        with Pool(1) as pool:
            (table,) = lay_out([self._table.path], ReadOptions(), None, pool).tables
        return [(it.path, it.changed, when) for it, when in zip(table.pieces, table.written, strict=True)]

    def delete(self):
        if where := self._some():
            self._table.delete(where)

    def overwrite(self):
        self._table.overwrite(self._rows())

    def update(self):
        if self.kind is not Iceberg and (where := self._some()):
            self._table.open().update(
                {"v": "v + 1"}, **{"where" if self.kind is Lance else "predicate": where}
            )

    def add_column(self):
        name, table = self._draw.choice(["more", "extra"]), self._table.open()
        if self.kind is Iceberg and "origin" in self._columns and self._draw.random() < 0.7:
            kind, values = self._columns["origin"]
            if name not in kind.names:
                self._add_to_iceberg(("origin", name))
                self._columns["origin"] = pa.struct([*kind, pa.field(name, pa.string())]), values
        elif name not in self._columns:
            self._columns[name] = _TYPES["site"]
            if self.kind is Lance:
                table.add_columns({name: f"cast({self._key} as string)"})
            elif self.kind is Delta:
                self._table.append(self._rows(), schema_mode="merge")
            else:
                self._add_to_iceberg(name)

    def _add_to_iceberg(self, path):
        from pyiceberg.types import StringType

        with self._table.open().update_schema() as change:
            change.add_column(path, StringType(), default_value=self._draw.choice([None, "free"]))

    def drop_column(self):
        name = self._draw.choice(["more", "extra", "small", "origin"])
        if self.kind is Lance and self._columns.pop(name, None):
            self._table.open().drop_columns([name])
        elif self.kind is Iceberg and self._columns.pop(name, None):
            with self._table.open().update_schema() as change:
                change.delete_column(name)

    def tidy(self):
        if self.kind is Lance:
            self._table.open().optimize.compact_files()
        elif self.kind is Delta:
            self._draw.choice([(table := self._table.open()).optimize.compact, table.create_checkpoint])()

    def tag(self):
        name, table = f"{self._draw.choice(['r', '2026'])}{next(self._next)}", self._table.open()
        if self.kind is Lance:
            table.tags.create(name, table.version)
            self._past[name] = table.to_table()
        elif self.kind is Iceberg:
            table.manage_snapshots().create_tag(number := int(self._table.version), name).commit()
            self._past[name] = table.scan(snapshot_id=number).to_arrow()
        else:
            self._past[table.version()] = table.to_pyarrow_table()

    def check(self):
        path, table = self._table.path, self._table.open()
        wanted = table.to_pyarrow_table() if self.kind is Delta else self._table.read()
        for given in path, table:
            self._compare(_read(given), wanted)
        self._compare(self._read_by_nodes(), wanted)
        result = medoid.select(table, len(wanted), columns=["v", *{self._key} - {"id"}]).to_arrow()
        kept = [self._key, "v"]
        self._compare(result.rename_columns({"id": ID}).select([ID, *{*kept} - {"id"}]), wanted.select(kept))
        if self.kind is Iceberg:
            self._compare(_read(path, table_version="main"), wanted)
        for version in self._draw.sample(list(self._past), min(len(self._past), 1)):
            self._compare(_read(path, table_version=version), self._past[version])

    def _read_by_nodes(self):
        """Each piece goes through a message."""
        confined = Confinement(Reach("team", [f"file://{self._folder}/"], []), 1 << 30)
        with Pool(1) as pool:
            layout = lay_out(
                [self._table.path], options := ReadOptions(row_numbers=True), None, pool, confined
            )
            for at, shard in enumerate(layout.shards):
                header = ShardHeader(ReaderHeader.of(shard.vectors, Open()), None)
                sent = msgspec.msgpack.decode(msgspec.msgpack.encode(header), type=ShardHeader)
                layout.shards[at] = sent.on(confined.at)
            return checked_source(layout, options, None, pool).read_all()[0]

    def _compare(self, found, wanted):
        found = found.rename_columns([{ID: "id", VECTOR: "emb"}.get(it, it) for it in found.column_names])
        if self._key != "id":
            wanted = wanted.append_column("id", pa.array(range(len(wanted))))
        found, wanted = (
            [
                {
                    name: float(it) if isinstance(it, Decimal) else it
                    for name, it in row.items()
                    if it is not None
                }
                for row in table.sort_by("id").flatten().to_pylist()
            ]
            for table in (found, wanted)
        )
        assert found == wanted, next(
            (pair for pair in zip(found, wanted, strict=False) if pair[0] != pair[1]), ""
        )


def _read(given, **options):
    return open_files(given, options, row_numbers=True).read_all()[0]


def play(seed, folder, tell=lambda _: None):
    history = History(folder, draw := random.Random(seed))
    with warnings.catch_warnings(action="ignore"):
        for step in draw.choices(list(_STEPS), list(_STEPS.values()), k=8):
            tell(f"{history.kind.__name__}: {step}")
            getattr(history, step)()
            history.check()


if __name__ == "__main__":
    first, histories = map(int, sys.argv[1:])
    failed = 0
    for number in range(first, first + histories):
        with tempfile.TemporaryDirectory() as own:
            try:
                play(number, Path(own), (steps := []).append)
            except Exception as error:
                failed += 1
                print(f"seed {number}, {steps[-1:]}: {type(error).__name__}: {str(error)[:500]}", flush=True)
    sys.exit(f"{failed} of {histories} histories failed" if failed else 0)
