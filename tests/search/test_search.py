"""Fixed seeds keep every promise, and the search notices planted bugs."""

import pytest

from tests.search.history import play

_FINDERS = {
    "an_import_wins_by_its_commit": (12, 10, 50),
    "a_purge_bars_no_import": (12, 53, 17),
    "a_restore_forgets_unfinished_purges": (12, 25, 17),
    "a_restore_reuses_names": (53, 12, 25),
    "merges_forget_snapshots": (18, 3, 48),
}
"""The first of each found it when this was written. Any change to the product shifts the histories."""


@pytest.mark.parametrize("seed", [3, 12, 17, 18, 25, 53, 1008, 2001])
def test_a_history_keeps_every_promise(seed, tmp_path):
    play(seed, tmp_path, tell=print)


@pytest.mark.parametrize("bug", _FINDERS)
def test_a_planted_bug_is_found(bug, tmp_path):
    with pytest.raises(AssertionError, match=r"other versions|other rows|purged vectors"):
        for seed in _FINDERS[bug]:
            play(seed, tmp_path / str(seed), bug=bug)
