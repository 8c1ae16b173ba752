"""One algorithm version gives one subset, in every release and on every machine."""

import json

import pytest

from tests.golden.subsets import CASES, RECORD, ROUTES, answer


@pytest.fixture(scope="module")
def recorded():
    return {each["case"]: each for each in map(json.loads, RECORD.read_text().splitlines())}


@pytest.mark.parametrize("case", CASES)
def test_the_subset_is_the_recorded_one(case, recorded):
    expected = recorded[case] | {"value": pytest.approx(recorded[case]["value"], rel=1e-12)}
    assert answer(case) == expected, "see 'Later releases' in docs/storage.md"


@pytest.mark.parametrize("route", ROUTES)
def test_every_route_has_cases_and_they_take_it(route, recorded):
    rounds = 2 if route in ("all-rows", "core-sets", "target-at-once") else 3
    taken = {(each["route"], each["rounds"]) for case, each in recorded.items() if case.endswith(route)}
    assert taken == {(route, rounds)}
