"""Fixed seeds of stopped imports and late requests keep every promise."""

import pytest

from tests.search.loading import play


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_imports_and_late_requests_count_as_if_made_one_at_a_time(seed, tmp_path):
    play(seed, tmp_path, tell=print)
