"""The rows that medoid reads from a table."""

from medoid.client.options import open_files
from medoid.rows.schema import ID, VECTOR


def read(given, **options):
    return open_files(given, options, row_numbers=True).read_all()[0]


def assert_same(given, expected):
    names, rows = {ID: "id", VECTOR: "emb"}, read(given)
    rows = rows.rename_columns([names.get(name, name) for name in rows.column_names])
    found, wanted = (
        sorted(each.to_pylist(), key=lambda row: row["id"]) for each in (rows, expected.flatten())
    )
    assert found == wanted
