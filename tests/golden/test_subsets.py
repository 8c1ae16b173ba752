"""One algorithm version gives one subset, in every release and on every machine."""

import json

import pytest

from tests.golden.subsets import CASES, LATER_ROUTES, RECORD, ROUTES, answer, is_large
from tests.support.levels import LEVELS, at_level


@pytest.fixture(scope="module")
def recorded():
    return {each["case"]: each for each in map(json.loads, RECORD.read_text().splitlines())}


@pytest.mark.parametrize("case", CASES)
def test_the_subset_is_the_recorded_one(case, recorded):
    expected = recorded[case] | {"value": pytest.approx(recorded[case]["value"], rel=1e-12)}
    assert answer(case) == expected, "see 'Later releases' in docs/formats.md"


@pytest.mark.parametrize(
    ("case", "level"),
    # Large cases would take minutes on the portable loops, which test_levels.py takes along their routes.
    [(case, level) for case in CASES for level in LEVELS[1:] if not (level == "portable" and is_large(case))],
)
def test_every_other_kind_of_cpu_gives_it_too(case, level, recorded):
    with at_level(level):
        test_the_subset_is_the_recorded_one(case, recorded)


@pytest.mark.parametrize("route", ROUTES | LATER_ROUTES)
def test_every_route_has_cases_and_they_take_it(route, recorded):
    rounds = 2 if route in ("all-rows", "core-sets", "target-at-once") else 3
    taken = {(each["route"], each["rounds"]) for case, each in recorded.items() if case.endswith(route)}
    assert taken == {(route, rounds)}
