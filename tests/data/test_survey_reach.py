"""When a steward hears enough nodes to go on."""

from types import SimpleNamespace

import pytest

from medoid.catalog.placement import Absences
from medoid.coordinator.upkeep.survey import Survey


@pytest.mark.parametrize(
    "heard, silent, goes_on",
    [
        ("abc", "dddd", True),
        ("ab", "ccc", True),
        ("ab", "cd", True),
        ("a", "bb", False),
        ("ab", "ccd", False),
        ("abc", "defg", False),
        ("abc", "DEFGhi", True),
        ("abc", "DEFGhijk", False),
        ("ab", "CDE", False),
    ],
)
def test_neither_one_large_machine_nor_those_given_up_stop_it(heard, silent, goes_on):
    """Each letter is a node, and names its machine. Those in capitals have been given up."""
    survey = Survey.__new__(Survey)
    survey.nodes = {at: SimpleNamespace(machine=machine) for at, machine in enumerate(heard + silent)}
    survey.holdings = {at: SimpleNamespace(answers=at < len(heard)) for at in survey.nodes}
    absences = Absences(gone=frozenset(at for at, machine in enumerate(heard + silent) if machine.isupper()))
    survey._context = SimpleNamespace(members=SimpleNamespace(absences=SimpleNamespace(record=absences)))
    assert survey.hears_enough == goes_on
