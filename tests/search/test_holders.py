"""Fixed seeds of the histories in which disks, exports and links outlast purges and restores."""

import pytest

from tests.search.holders import play


@pytest.mark.parametrize("seed", [1, 2])
def test_a_purge_names_whatever_still_has_its_rows(seed, tmp_path):
    play(seed, tmp_path, tell=print)
