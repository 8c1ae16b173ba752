"""Small jobs whose tasks decide as those of a huge one do."""

from dataclasses import replace

from medoid.jobs.select import common


def as_if_huge(patch):
    """Every task takes the snapshot for one of 2B x 768."""
    usual = common._problem
    patch(common, "_problem", lambda job: replace(usual(job), numbers=2 * 10**9 * 768))
