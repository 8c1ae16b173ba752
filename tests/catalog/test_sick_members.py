"""Which member counts as sick, and which one a client turns to."""

import pytest

from medoid.catalog.latencies import Latencies
from medoid.keeper.leading import Lags

WELL, ALL_SLOW = (0.01, 0.01, 0.01), (0.4, 0.3, 0.2)
LEADER_SLOW, FOLLOWER_SLOW = (0.2, 0.01, 0.01), (0.01, 0.2, 0.01)


@pytest.mark.parametrize(
    "looks, is_sick",
    [
        ([LEADER_SLOW] * 4, True),
        ([LEADER_SLOW, WELL, WELL, WELL] * 5, True),
        ([LEADER_SLOW] * 3 + [WELL] * 30 + [LEADER_SLOW] * 3, False),
        ([ALL_SLOW] * 20, False),
        ([LEADER_SLOW, FOLLOWER_SLOW] * 10, False),
    ],
)
def test_a_leader_is_sick_if_it_alone_lags_again_and_again(looks, is_sick):
    lags = Lags()
    for seconds in looks:
        lags.note(dict(zip("abc", seconds, strict=True)))
    assert lags.is_sick("a") == is_sick


def test_a_client_leaves_a_slow_member_and_does_not_wander_among_equals():
    latencies, member = Latencies(), "a"
    for _ in range(5):
        latencies.note(member, {"a": 0.2, "b": 0.05, "c": 0.06}[member])
        member = latencies.choose(member, "abc")
    assert member == "c"
