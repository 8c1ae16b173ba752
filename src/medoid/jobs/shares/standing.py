"""Which saved verdicts no longer stand. An update judges those rows, and no job may read them.

The coordinator joins the columns that a `Rule` names to the shares. No user's column begins with a $.
"""

from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from medoid.errors import BadRequest
from medoid.jobs.request import columns_read
from medoid.jobs.tasks import Job
from medoid.rows.annotating import CHANGED
from medoid.rows.filters import columns_in, filter_mask
from medoid.rows.schema import ID, Origin, Schema

RULE = "rule"
"""Among a job's options."""
HAS_ENTRY, KEPT, REPRESENTATIVE = "$entry", "$kept", "$representative"


class Difference(msgspec.Struct, frozen=True):
    """Says for which rows another annotation's values may not be those that were judged."""

    pairs: list[tuple[str, str]] = []
    """Columns as they are now, and as they were."""
    unchanged: list[str] = []
    """Where the earlier values are gone, a column that marks the entries which are known to be the same."""

    def __bool__(self) -> bool:
        return bool(self.pairs or self.unchanged)

    def marks(self, share: pa.Table) -> np.ndarray:
        found = np.zeros(len(share), bool)
        for now, then in ((share[one], share[other]) for one, other in self.pairs):
            found |= pc.not_equal(now, then).fill_null(False).to_numpy()
            found |= now.is_null().to_numpy() != then.is_null().to_numpy()
        for name in self.unchanged:
            found |= share[name].is_null().to_numpy()
        return found


class Rule(msgspec.Struct, frozen=True):
    """With no field set, the verdicts stand unless their own rows are CHANGED."""

    where: str | None = None
    """The filter of the job that saved them, or those of its conditions whose columns are at hand."""
    where_then: str | None = None
    """The same on the values that were judged, if those may differ."""
    origins: dict[str, Origin] = {}
    """What decided the meaning of `where_then`."""
    filtering: Difference = Difference()
    """The rows that may have begun or ceased to pass, whatever `where_then` says."""
    ranking: Difference = Difference()
    """Those with another value of `--prefer`."""
    wants_entries: bool = False
    """A row that passes and has no entry is judged: a dedup gives each one, or a purge has taken some."""

    @staticmethod
    def of(job: Job) -> "Rule":
        return msgspec.convert(job.options[RULE], Rule)

    @property
    def sees_more(self) -> bool:
        """Than the rows' own changes."""
        return bool(self.where_then or self.filtering or self.ranking)


class Standing(NamedTuple):
    """Marks of a share's rows. Those that have lost their representative take another step."""

    passes: np.ndarray
    opened: np.ndarray
    """They pass, and must be judged."""
    lapsed: np.ndarray
    """Any entry that they have is outdated."""

    @staticmethod
    def of(job: Job, share: pa.Table, passes: np.ndarray | None = None) -> "Standing":
        """Without `passes`, the filter is read as the verdicts' job read it, and only for unchanged rows."""
        rule, changed = Rule.of(job), share[CHANGED].is_valid().to_numpy()
        schema = replace(job.schema, origins=job.schema.origins | rule.origins)
        turned = rule.filtering.marks(share)
        if passes is None and (passes := _passing(rule.where, share, schema, ~changed)) is None:
            passes, turned = np.ones(len(share), bool), np.ones(len(share), bool)
        if rule.where_then:
            passed = _passing(rule.where_then, share, schema, ~changed)
            turned |= True if passed is None else passed != passes
        has_entry = np.zeros(len(share), bool)
        for name in {KEPT, HAS_ENTRY}.intersection(share.column_names):
            has_entry = share[name].is_valid().to_numpy()
        outdated = changed | rule.ranking.marks(share)
        # An entry is right whatever let its row pass, so it stays, with any edits.
        opened = passes & (outdated | ~has_entry & (turned | rule.wants_entries))
        return Standing(passes, opened, changed | has_entry & (outdated | turned & ~passes))


def _passing(where: str | None, share: pa.Table, schema: Schema, among: np.ndarray) -> np.ndarray | None:
    """Any other row counts as passing. None if the filter is ambiguous for these."""
    marks = np.ones(len(share), bool)
    if where:
        rows = share.select([ID, *columns_in(where).intersection(schema.attributes)]).filter(among)
        try:
            marks[among] = filter_mask(where, rows, schema)
        except BadRequest:
            return None
    return marks


def naming_others(ids: pa.ChunkedArray, representatives: pa.ChunkedArray) -> np.ndarray:
    """A row that was dropped by hand may name itself, or no row."""
    return pc.not_equal(ids, representatives).fill_null(False).to_numpy()


def attributes(job: Job) -> set[str]:
    """Those that its request and its rule read."""
    rule = Rule.of(job) if RULE in job.options else Rule()
    named = [columns_in(each) for each in (rule.where, rule.where_then) if each]
    named += [set(pair) for each in (rule.filtering, rule.ranking) for pair in each.pairs]
    return columns_read(job.request).union(*named, (it for it in job.schema.attributes if it.startswith("$")))
