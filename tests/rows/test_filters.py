import contextlib
import datetime
import random
import sqlite3

import numpy as np
import pytest

from medoid.errors import BadRequest, TooLarge
from medoid.rows.batches import from_arrays
from medoid.rows.checks import check_rows, infer_schema
from medoid.rows.filters import check_filter, filter_mask
from tests.support.memory import memory_cap

DAYS = [datetime.date(2024, 1, day) for day in (1, 2, 31)]
VALUES = {
    "n": [-3, 0, 1, 2, 2**53 + 1, 2**63 - 1],
    "notes": ["", "a", "ab", "it's", "B", "图像", "a\nb", "a.b"],
    "x": [-0.0, 0.0, 1.0, 1.5, -2.25, float("inf")],
    'odd "name"': [0, 1, 5],
    "date": DAYS,
    "safe": [True, False],
}
NUMBERS = (
    ["n", "x", '"odd ""name"""', "id"],
    ["0", "1", "-3", "1.5", "2.0", f"{10**30}", "9007199254740992", ".5"],
)
TEXTS = ["notes"], ["''", "'a'", "'it''s'", "'图像'", "'b'"]
DATES = ["date"], ["'2024-01-02'", "'2023-12-31'", "'2024-01-31'"]
FLAGS = ["safe"], ["true", "FALSE"]


def mask(where, rows):
    return filter_mask(where, rows, infer_schema(rows))


@pytest.fixture(scope="module")
def rows():
    generator = random.Random(1)
    attributes = {name: generator.choices([*values, None], k=300) for name, values in VALUES.items()}
    batch = from_arrays(None, np.ones((300, 1)), attributes)
    return check_rows(batch, infer_schema(batch))


def random_filter(generator, depth=3):
    pick = generator.choice
    if depth and generator.random() < 0.6:
        left, right = random_filter(generator, depth - 1), random_filter(generator, depth - 1)
        return pick(
            [f"{left} and {right}", f"{left} OR {right}", f"not {left}", f"({left})", f"not ({left})"]
        )
    columns, literals = pick([NUMBERS, NUMBERS, TEXTS, DATES, FLAGS])
    literals = [*literals, "null"]
    column, maybe_not = pick(columns), pick(["", "not "])
    return pick(
        [
            f"{pick(columns + literals)} {pick(['=', '==', '!=', '<>', '<', '<=', '>', '>='])} {column}",
            f"{column}{pick(['=', '<', '>='])}{pick(literals)}",
            f"{column} {maybe_not}in ({', '.join(generator.choices(literals, k=generator.randint(1, 3)))})",
            f"{column} is {maybe_not}null",
            f"{column} {maybe_not}between {pick(literals)} and {pick(literals)}",
            f"notes {maybe_not}like '{pick(['a%', '%b', 'a_b', '_', '%', 'a.b', '__', 'a%b'])}'",
            "safe",
        ]
    )


def test_filters_agree_with_sqlite(rows):
    generator = random.Random(2)
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        database.execute("pragma case_sensitive_like = true")
        database.execute('create table t (id, n, notes, x, "odd ""name""", date, safe)')
        for row in rows.select(["$id", *VALUES]).to_pylist():
            values = [str(value) if value in DAYS else value for value in row.values()]
            database.execute("insert into t values (?, ?, ?, ?, ?, ?, ?)", values)
        for _ in range(3000):
            where = random_filter(generator)
            expected = [row for (row,) in database.execute(f"select id from t where {where} order by id")]
            assert np.flatnonzero(mask(where, rows)).tolist() == expected, where


@pytest.mark.timeout(300)
@memory_cap()
def test_garbled_filters_are_refused_without_data_or_run(rows):
    generator = random.Random(3)
    schema = infer_schema(rows)
    pieces = [*"()',\"\\%-.;\0\ud800 9e", "not", "null", "date", "'x'", "safe", "9" * 5000, " in ", " like "]
    accepted = 0
    for _ in range(5000):
        where = random_filter(generator, 1)
        start = generator.randrange(len(where))
        where = where[:start] + generator.choice(pieces) + where[start + generator.randrange(4) :]
        try:
            check_filter(where, schema)
        except BadRequest:
            continue
        assert mask(where, rows).shape == (300,)
        accepted += 1
    assert accepted > 100


def test_timestamps():
    times = [datetime.datetime(2024, 1, 1, hour) for hour in (0, 9, 23)]
    batch = from_arrays(None, np.ones((3, 1)), {"at": times})
    rows = check_rows(batch, infer_schema(batch))
    assert mask("at > date '2024-01-01'", rows).tolist() == [False, True, True]
    assert mask("at in (timestamptz '2024-01-01T10:00+01:00')", rows).tolist() == [False, True, False]


@pytest.mark.parametrize(
    ("where", "message"),
    [
        ("sorce = 'a'", "unknown column 'sorce'.*'notes'"),
        ('notes = "a"', "single quotes"),
        ('"$vector" is null', "unknown column"),
        ("n = '1'", r"column 'n' \(int64\) with '1' \(text\)"),
        ("notes in ('a', 1)", r"1 \(number\)"),
        ("date > '01/02/2024'", "not a date"),
        ("n like 'a'", "needs text"),
        ("n", "not a condition"),
        ("n = 1; drop table t", "character 6"),
        ("n = 1 andsafe", "character 7"),
        ("n >", "ends before"),
        ("date >= 2024-03-02", "single quotes: '2024-03-02'"),
        ("'notes' != 'a'", "names no column"),
        ("'notes' is not null", "names no column"),
        ("'notes' not like 'a%'", "names no column"),
        ("'safe'", "names no column"),
        ("date >= '2024-01-02 12:00'", "time of day.*write timestamp"),
        ("date < timestamp '2024-01-02 12:00:00+01:00'", "time zone.*write timestamptz"),
        ("date < timestamp '2024-01-02 12:00:00.0000005'", "not a date"),
        ("date = '20240102'", "not a date"),
        (r"notes like 'a\_'", "two readings"),
        ("notes like 'a!' escape '!'", "ends in its escape"),
        ("notes like 'a' with '!'", "only `escape`"),
        ("notes > date '2024-01-02'", "::timestamp"),
        ("n::text = '1'", "cannot be cast"),
    ],
)
def test_errors_name_the_cause(rows, where, message):
    with pytest.raises(BadRequest, match=message):
        check_filter(where, infer_schema(rows))


def test_limits(rows):
    for where in ["not " * 10_000 + "safe", " or ".join(["safe"] * 257), "n = 1" + " " * 65_536]:
        with pytest.raises(TooLarge):
            mask(where, rows)
    assert mask("(" * 30_000 + "id < 5" + ")" * 30_000, rows).sum() == 5
    assert mask(f"id in {tuple(range(100, 9000))}", rows).sum() == 200


@pytest.mark.parametrize("spelling", ["31/01/2024", "1/31/24", "31.01.2024", "2024/01/31", "31 Jan 2024"])
def test_text_that_does_not_sort_by_date_is_not_ordered_as_dates(spelling):
    batch = from_arrays(None, np.ones((3, 1)), {"day": ["2024-01-31", None, spelling]})
    rows = check_rows(batch, infer_schema(batch))
    assert mask("day >= '2024-01-15'", rows[:2]).tolist() == [True, False]
    with pytest.raises(BadRequest, match=spelling):
        mask("day between '2024-01-15' and '2024-02-15'", rows)
