"""One algorithm version gives one subset, in every release and on every machine."""

import json

import pytest

from tests.golden.subsets import CASES, RECORD, answer


@pytest.fixture(scope="module")
def recorded():
    return {each["case"]: each for each in map(json.loads, RECORD.read_text().splitlines())}


@pytest.mark.parametrize("case", CASES)
def test_the_subset_is_the_recorded_one(case, recorded):
    expected = recorded[case] | {"value": pytest.approx(recorded[case]["value"], rel=1e-12)}
    assert answer(case) == expected, "see 'Later releases' in docs/storage.md"


def test_the_cases_take_as_many_rounds_as_their_names_say(recorded):
    for name, rounds in ("two-rounds", 2), ("three-rounds", 3):
        assert [each["rounds"] for case, each in recorded.items() if case.endswith(name)] == [rounds] * 6
