"""Quotas, targets, a least gain and `auto` give one subset, on any number of threads."""

import json

import pytest

from tests.golden.curated import CASES, RECORD, answer
from tests.support.levels import LEVELS, at_level


@pytest.mark.parametrize("threads", [1, 3, 16])
@pytest.mark.parametrize("case", CASES)
def test_the_subset_is_the_recorded_one(case, threads):
    (recorded,) = [each for each in map(json.loads, RECORD.read_text().splitlines()) if each["case"] == case]
    assert answer(case, threads) == recorded, "see 'Later releases' in docs/formats.md"


@pytest.mark.parametrize("level", LEVELS[1:])
def test_every_other_kind_of_cpu_gives_them_too(level):
    with at_level(level):
        for case in CASES:
            test_the_subset_is_the_recorded_one(case, 1)
