import datetime
from collections import Counter

import msgspec
import numpy as np

from medoid.rows.batches import from_arrays
from medoid.rows.checks import check_rows, infer_schema
from medoid.rows.describe import Statistics, describe, describe_share, merge_statistics


def described(attributes, share_rows):
    batch = from_arrays(None, np.ones((len(next(iter(attributes.values()))), 1)), attributes)
    schema = infer_schema(batch)
    rows = check_rows(batch, schema)
    parts = [describe_share(rows.slice(start, share_rows)) for start in range(0, len(rows) + 1, share_rows)]
    parts = msgspec.json.decode(msgspec.json.encode(parts), type=list[Statistics])
    return describe(merge_statistics([merge_statistics(parts[:1]), merge_statistics(parts[1:])]), schema)


def test_small_columns_are_exact():
    day = datetime.date(2024, 1, 31)
    columns = {"s": ["b", None, "a", "b"], "x": [np.inf, -0.0, 0.0, np.nan], "day": [None, None, day, day]}
    description = described(columns, 2)
    text, number = description.attributes["s"], description.attributes["x"]
    assert description.rows == 4
    assert (text.nulls, text.min, text.max, text.distinct, text.approximate) == (1, "a", "b", 2, False)
    assert [(entry.value, entry.count) for entry in text.common] == [("b", 2), ("a", 1)]
    assert (number.nulls, number.min, number.max, number.distinct) == (1, 0.0, "inf", 2)
    assert description.attributes["day"].min == "2024-01-31"


def test_approximate_counts_are_labelled_and_bounded():
    values = np.random.default_rng(0).zipf(1.1, 100_000)
    summary = described({"n": values}, 10_000).attributes["n"]
    true = Counter(values.tolist())
    assert summary.approximate and summary.distinct is None
    assert (summary.min, summary.max) == (values.min(), values.max())
    assert [entry.value for entry in summary.common] == [value for value, _ in true.most_common(10)]
    assert all(0 <= true[entry.value] - entry.count <= summary.count_error for entry in summary.common)


def test_unique_or_long_text_stays_small():
    columns = {"url": [f"u{n}" for n in range(4000)], "exif": ["x" * 5000] * 4000}
    summaries = described(columns, 2000).attributes
    assert all(summary.approximate and not summary.common for summary in summaries.values())
    assert len(summaries["exif"].max) == 200
