"""When a steward hears enough nodes to go on."""

from types import SimpleNamespace

import pytest

from medoid.coordinator.upkeep.survey import Survey


@pytest.mark.parametrize(
    "heard, silent, goes_on",
    [
        ("abc", "dddd", True),
        ("ab", "ccc", True),
        ("ab", "cd", True),
        ("a", "bb", False),
        ("ab", "ccd", False),
    ],
)
def test_one_large_machine_that_is_down_does_not_stop_it(heard, silent, goes_on):
    """Each letter is a node, and names its machine."""
    survey = Survey.__new__(Survey)
    survey.nodes = {at: SimpleNamespace(machine=machine) for at, machine in enumerate(heard + silent)}
    survey.holdings = {at: SimpleNamespace(answers=at < len(heard)) for at in survey.nodes}
    assert survey.hears_enough == goes_on
