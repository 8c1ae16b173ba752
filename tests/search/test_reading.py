"""A random table is read as its own library reads it."""

import pytest

from tests.search.reading import play


@pytest.mark.parametrize("seed", [3, 5, 7])
def test_every_way_in_gives_the_librarys_rows(seed, tmp_path):
    play(seed, tmp_path, tell=print)
