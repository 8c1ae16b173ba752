"""Fixed histories of updates and refreshes keep to the model."""

import pytest

from tests.search.verdicts import play


@pytest.mark.parametrize("seed", [1, 2])
def test_updates_keep_edits_and_no_outdated_verdict_is_read(seed, tmp_path):
    play(seed, tmp_path, tell=print)
