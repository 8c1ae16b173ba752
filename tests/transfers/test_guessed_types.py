"""A large input is checked beforehand just as far as its types need."""

from unittest import mock

import pytest

import medoid
from medoid.readers import guessed_types
from medoid.readers.recipe import Recipe
from tests.support.importing import by_either, column
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


def test_sparse_text_does_not_have_every_file_read_again(client, name, tmp_path, monkeypatch):
    monkeypatch.setattr(guessed_types, "_TYPED_ROWS_CHECKED", 1)
    for number in range(4):
        ids = [2 * number, 2 * number + 1]
        write_points(tmp_path / f"{number}.parquet", ids, seed=number, v=[None, "text"])
    with mock.patch.object(Recipe, "checks", autospec=True, side_effect=Recipe.checks) as read:
        client.import_files(name, tmp_path, read_by="client")
    assert sorted(call.args[1].stem for call in read.call_args_list) == ["0", "0", "1", "2", "3"]
    assert column(client.collection(name)) == {row: "text" if row % 2 else None for row in range(8)}


@by_either
def test_sound_text_in_one_column_does_not_vouch_for_another(client, name, shared, read_by):
    rows = guessed_types._TYPED_ROWS_CHECKED
    write_points(shared / "0.parquet", ["-1"], 2, v=["text"])
    write_points(shared / "1.parquet", [*map(str, range(rows)), None], 2, seed=1)
    with pytest.raises(medoid.BadRequest, match=r"row 1,?048,?576"):
        client.import_files(name, shared, read_by=read_by)
    assert name not in [each.name for each in client.collections()]
