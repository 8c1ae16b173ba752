"""Generated filters on generated tables: each passes the rows that DuckDB passes, or is refused."""

import random
import re
from collections import Counter
from datetime import date, datetime, timedelta
from decimal import Decimal

import duckdb
import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from medoid.errors import BadRequest
from medoid.rows.batches import from_arrays
from medoid.rows.checks import check_rows, infer_schema
from medoid.rows.filters import filter_mask
from medoid.rows.origins import after_write, joined, origins_in, unwritten

ROWS = 120
DRAWN = np.random.default_rng(0).random(4)
FRACTIONS = ["0", "0.1", "0.3", "0.35", "0.5", "0.57", "0.7", "1", "-2.25", "19.99"]
FLOATS = [*map(float, FRACTIONS), *DRAWN, -0.0, 2.0**24, 1e-3, 1e30, np.inf, -np.inf]
TIMES = [datetime(2024, 3, 1) + timedelta(hours=hours) for hours in (0, 11, 12, 23, 24, 36)]
TIMES += [datetime(1969, 12, 31, 23, 59, 59, 999_999), datetime(2024, 3, 1, 12, 0, 0, 500_000)]
NANOSECONDS = [int(np.datetime64(time, "ns").astype("int64")) for time in TIMES]
WORDS = [
    "",
    " ",
    "a",
    "a ",
    "A",
    "ab",
    "a_b",
    "a%",
    "%",
    "a\\b",
    "a\\",
    "it's",
    "a\nb",
    "a.b",
    "10",
    "9",
    "图像",
]
WORDS += ["caf\xe9", "cafe\u0301", "\U0001f600", "\uff5e"]

NUMBER_COLUMNS = {
    "f16": (pa.float16(), [np.float16(value) for value in map(float, FRACTIONS)]),
    "f32": (pa.float32(), FLOATS),
    "f64": (pa.float64(), [*FLOATS, float(np.float32(0.7)), 0.1 + 0.2, 2.0**53]),
    "i8": (pa.int8(), [-128, 0, 1, 2, 127]),
    "i64": (pa.int64(), [-(2**63), 0, 1, 2**24, 2**24 + 1, 2**53, 2**53 + 1, 2**63 - 2, 2**63 - 1]),
    "u64": (pa.uint64(), [0, 1, 2**53 + 1, 2**63 - 1]),
    "price": (pa.decimal128(10, 2), [*map(Decimal, FRACTIONS)]),
    "wide": (pa.decimal128(38, 18), [*map(Decimal, FRACTIONS)]),
    "long": (pa.decimal128(38, 20), [*map(Decimal, ["0.3", "0.30000000000000000001", "7", str(2**53 + 1)])]),
}
TIME_COLUMNS = {
    "day": (pa.date32(), [date(2024, 3, 1), date(2024, 3, 2), date(1969, 12, 31), date(2200, 12, 31)]),
    "naive": (pa.timestamp("us"), TIMES),
    "zoned": (pa.timestamp("us", "America/New_York"), TIMES),
    "ns": (pa.timestamp("ns"), NANOSECONDS),
    "fine": (pa.timestamp("ns"), [NANOSECONDS[0] + 400, NANOSECONDS[2] - 400, NANOSECONDS[4]]),
}
TEXT_COLUMNS = {
    "word": (pa.string(), WORDS),
    "tag": (pa.dictionary(pa.int8(), pa.string()), WORDS[:5]),
    "iso": (pa.string(), [time.isoformat() for time in TIMES]),
}
COLUMNS = NUMBER_COLUMNS | TIME_COLUMNS | TEXT_COLUMNS | {"safe": (pa.bool_(), [True, False])}

NUMBERS = [*FRACTIONS, *map(str, DRAWN), *map(str, DRAWN.astype("f4")), "7e-1", "3E-1", "1e-3", "0.001", ".5"]
NUMBERS += ["0.70000001", "0.699999988079071", "0.30000000000000004", "0.29999999999999999", "-0.0", "+1."]
NUMBERS += [f"{n}{end}" for n in (2**24 + 1, 2**53, 2**53 + 1, 2**63 - 1) for end in ("", ".0", ".5", "e0")]
NUMBERS += [str(2**63), str(-(2**63) - 1), "1e30", "1e400", "1" + "0" * 30, "0." + "3" * 40]
MOMENTS = ["2024-03-01", "2024-03-02", "1970-01-01", "2024-03-01 12:00", "2024-03-01T12:00:00"]
MOMENTS += ["2024-03-01 12:00:00.5", "2024-03-01 12:00:00Z", "2024-03-01 12:00:00+01:00"]
MOMENTS += ["2024-03-01T23:00:00-0100", "2024-03-02 00:00:00", "2024-03-01 00:00:00.000000400"]
PATTERNS = [
    "%",
    "_",
    "a%",
    "%b",
    "%a%",
    "a_b",
    "a.b",
    "__",
    "caf_",
    "%\xe9",
    "a\\_b",
    "%\\%",
    "a\\\\%",
    "%\\\\",
]
PATTERNS += ["a\\%", "%\\b", "a!%", "%!_%", "a%%", "a\\"]


def quoted(text):
    return "'" + text.replace("'", "''") + "'"


FAMILIES = [
    ([*NUMBER_COLUMNS, "f32", "f64::float", "f32::double", "i64::double"], NUMBERS),
    (
        [*TIME_COLUMNS, "iso::timestamp", "iso::timestamptz", "naive::timestamptz", "zoned::timestamp"],
        [kind + quoted(text) for text in MOMENTS for kind in ("", "", "date ", "timestamp ", "timestamptz ")],
    ),
    ([*TEXT_COLUMNS, "word::varchar", "iso::varchar"], [quoted(text) for text in WORDS + MOMENTS]),
    (["safe"], ["true", "FALSE"]),
]


def random_filter(generator, depth):
    pick = generator.choice
    if depth and generator.random() < 0.5:
        left, right = (random_filter(generator, depth - 1) for _ in range(2))
        return pick([f"{left} and {right}", f"{left} OR {right}", f"not {left}", f"not ({left} or {right})"])
    columns, literals = generator.choices(FAMILIES, (10, 5, 4, 1))[0]
    if generator.random() < 0.03:
        literals = pick(FAMILIES)[1]
    column, maybe_not = pick(columns), pick(["", "not "])
    sign = pick(["=", "==", "!=", "<>", "<", "<=", ">", ">="])

    def literal():
        return "null" if generator.random() < 0.04 else pick(literals)

    escape = pick(["", "", " escape '\\'", " ESCAPE '!'", " escape ''"])
    return pick(
        [
            *[f"{column} {sign} {literal()}"] * 4,
            f"{literal()} {sign} {column}",
            f"{column} {sign} {pick(columns)}",
            f"{column} {maybe_not}in ({', '.join(literal() for _ in range(generator.randint(1, 4)))})",
            f"{column} {maybe_not}between {literal()} and {pick([literal(), literal(), pick(columns)])}",
            f"word {maybe_not}like {quoted(pick(PATTERNS))}{escape}",
            pick([f"{column} is {maybe_not}null", f"safe is {maybe_not}{pick(['true', 'false'])}", "safe"]),
        ]
    )


def stored(**columns):
    """Checked rows, and the schema that a collection has once they are written."""
    batch = from_arrays(None, np.ones((len(next(iter(columns.values()))), 1)), columns)
    schema = infer_schema(batch)
    rows = check_rows(batch, schema)
    return rows, after_write(unwritten(schema), schema.attributes, origins_in(rows))


def passed(where, rows, schema):
    return np.flatnonzero(filter_mask(where, rows, schema)).tolist()


@pytest.fixture
def database():
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute("set TimeZone = 'UTC'")
        yield connection


def load(database, folder, seed):
    """A generated Parquet file, in DuckDB as `t` and as medoid stores it."""
    generator = random.Random(seed)
    columns = {
        name: pa.array(generator.choices([*values, None], k=ROWS), kind)
        for name, (kind, values) in COLUMNS.items()
    }
    pq.write_table(pa.table({"id": range(ROWS), **columns}), folder / "t.parquet")
    database.execute("create table t as from read_parquet(?)", [str(folder / "t.parquet")])
    return stored(**columns)


def in_duckdb(database, where):
    # In a projection, since its optimiser rewrites a `where` in ways that hide conversion errors.
    answers = database.execute(f"select ({where}) is true from t order by id").fetchall()
    return [row for row, (answer,) in enumerate(answers) if answer]


@pytest.mark.parametrize("seed", range(2))
def test_a_filter_passes_what_duckdb_passes_or_is_refused(database, tmp_path, seed, count=2500):
    rows, schema = load(database, tmp_path, seed)
    generator, outcomes = random.Random(seed), Counter()
    for _ in range(count):
        where = random_filter(generator, generator.choice([0, 0, 2]))
        try:
            found = passed(where, rows, schema)
            assert found == in_duckdb(database, where), where
            outcomes["same"] += 1
        except BadRequest:
            outcomes["refused"] += 1
        except duckdb.Error as error:
            # Its decimals overflow where the answer is plain, and it has no nanoseconds with a zone.
            assert re.search("Conversion.*DECIMAL|TIMESTAMP_NS", str(error)), where
            outcomes["no answer in DuckDB"] += 1
    assert outcomes["same"] > 0.7 * count, outcomes


def test_no_plain_comparison_of_numbers_is_refused(database, tmp_path):
    rows, schema = load(database, tmp_path, 0)
    for column in NUMBER_COLUMNS.keys() - {"long"}:
        for where in (f"{column} {sign} {number}" for sign in ("=", ">=", ">") for number in FRACTIONS):
            assert passed(where, rows, schema) == in_duckdb(database, where), where


def test_floats_of_unknown_origin_are_read_as_their_file_was_or_refused(database, tmp_path):
    """The first release kept no origins, and stored decimals by Arrow's cast."""
    rows, schema = load(database, tmp_path, 0)
    prices = pq.read_table(tmp_path / "t.parquet")["price"].cast(pa.float64())
    rows = rows.set_column(rows.column_names.index("price"), "price", prices)
    schema, refused = msgspec.structs.replace(schema, origins={}), set()
    for column in "f32", "f64", "price":
        for test in ("= {}", "!= {}", ">= {}", "> {}", "not in ({}, 5)", "between {0} and {0}"):
            for number in [*FRACTIONS, *map(str, DRAWN.astype("f4")), "0.70000001"]:
                where = f"{column} {test.format(number)}"
                try:
                    assert passed(where, rows, schema) == in_duckdb(database, where), where
                except BadRequest as error:
                    assert "::float" in str(error)
                    refused.add(where)
                    advised = where.replace(column, f"{column}::{'double' if column == 'f64' else 'float'}")
                    assert passed(advised, rows, schema) == in_duckdb(database, advised), advised
    assert "f32 >= 0.7" in refused
    assert not refused & {"f32 >= 0.5", "f32 > 0.7", "f64 >= 0.1"}


@pytest.mark.parametrize("test", ["> 1700000100", "= 1700000100", "between 1 and 1700000120", "<= whole"])
def test_whole_numbers_of_unknown_origin_may_have_been_float32(test):
    times = 1_700_000_000 + np.arange(1000)

    def without_origins(kind):
        rows, schema = stored(seen=times.astype(kind), whole=times)
        return rows, msgspec.structs.replace(schema, origins={})

    narrow = passed(f"seen {test}", *stored(seen=times.astype("f4"), whole=times))
    with pytest.raises(BadRequest, match="::float"):
        passed(f"seen {test}", *without_origins("f4"))
    assert passed(f"seen::float {test}", *without_origins("f4")) == narrow
    assert len(passed("seen > 1700000100", *without_origins("f8"))) == 899


def test_a_column_written_in_two_types_has_no_one_origin():
    narrow, schema = stored(score=np.array([0.7, 0.9], "f4"))
    assert passed("score >= 0.7", narrow, schema) == [0, 1]
    for nothing in (None, np.nan):
        empty = check_rows(from_arrays([5], np.ones((1, 1)), {"score": [nothing]}), schema)
        assert after_write(schema, schema.attributes, origins_in(empty)) == schema
    both = joined([narrow, stored(score=[0.7])[0]])
    mixed = after_write(schema, schema.attributes, origins_in(both))
    with pytest.raises(BadRequest, match=r'0.699999988079071.*"score"::float'):
        passed("score >= 0.7", both, mixed)
    assert passed("score::float >= 0.7", both, mixed) == [0, 1, 2]


def test_times_in_text_are_compared_as_text_only_where_that_is_the_same():
    rows, schema = stored(ts=[*(time.isoformat() for time in TIMES[:6]), "0000-00-00", "soon", None])
    assert passed("ts < '2024-03-02'", rows, schema) == [0, 1, 2, 3, 6]
    for where in "ts < '2024-03-01 12:00'", "ts = '2024-03-02'", "ts in ('2024-03-01 12:00:00')":
        with pytest.raises(BadRequest, match=r"as text.*::timestamptz"):
            passed(where, rows, schema)
    with pytest.raises(BadRequest, match="'soon'"):
        passed("ts::timestamp < '2024-03-01 12:00'", rows, schema)
    assert passed("ts::timestamp < '2024-03-01 12:00'", rows[:6], schema) == [0, 1]


def test_nan_is_missing_as_when_duckdb_reads_a_data_frame(database):
    import pandas as pd

    frame = pd.DataFrame({"id": range(3), "score": [0.1, np.nan, 0.9]})
    database.register("t", frame)
    for where in "score > 0.5", "score != 0.1", "score is null", "not score < 0.5":
        assert passed(where, *stored(score=frame["score"].to_numpy())) == in_duckdb(database, where)
