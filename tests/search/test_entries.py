"""Fixed histories of an annotation beside purges keep to the model."""

import pytest

from tests.search.entries import play


@pytest.mark.parametrize("seed", [1, 2, 102])
def test_a_purge_takes_just_the_earlier_entries_that_name_its_rows(seed, tmp_path):
    play(seed, tmp_path, tell=print)
