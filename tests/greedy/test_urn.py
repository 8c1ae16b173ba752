import numpy as np
import pytest

from medoid.greedy.urn import Urn


@pytest.mark.parametrize("seed", range(20))
def test_a_draw_has_at_most_the_rows_that_were_asked_for(seed):
    """Searches halve their samples until the edges fit, and would never end if a draw could overshoot."""
    rng = np.random.default_rng(seed)
    importance = np.exp(rng.choice([0, 1, 30]) * rng.standard_normal(640))
    importance[rng.integers(1, 9) :] *= rng.choice([1, 1e-9, 1e-15])
    for count in (1, 2, 3, 5, 8, 249, 402, 639):
        rows, times = Urn(importance).draw(count, seed)
        assert count // 2 <= len(rows) <= count and (np.diff(rows) > 0).all() and (times >= 1).all()


def test_the_least_weights_are_drawn_as_any_others():
    weight = np.arange(1.0, 100)
    assert (Urn(np.ldexp(weight, -1010)).draw(9)[0] == Urn(weight).draw(9)[0]).all()
