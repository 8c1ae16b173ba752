"""One quarter of the planted families, through three rounds."""

from tests.support.planted import check_families


def test_every_family_reaches_half_and_most_reach_nearly_all():
    check_families(quarter=1)
