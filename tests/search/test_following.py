"""A collection that follows a table has the rows of the model."""

import pytest

from tests.search.following import play


@pytest.mark.parametrize("seed", [100, 101, 102, 202, 501])
def test_a_history_leaves_what_its_calls_do_one_by_one(seed, tmp_path):
    play(seed, tmp_path, tell=print)
