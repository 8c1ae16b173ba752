"""Under `coverage`, `cosine` breaks the ties in a small group that has picks which gain nothing.

The value cannot fall. And a threshold that does not suit the group, as `auto` cannot tell from a few rows,
then leaves none of its scenes without a pick while picks are idle.
"""

from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa

from medoid.jobs.shares import eligible, group_objectives, lookup, strata
from medoid.jobs.shares.strata import GROUP
from medoid.jobs.tasks import Inputs, Job
from medoid.kernels.objectives import Cosine
from medoid.rows.schema import ID, VECTOR, to_matrix
from medoid.tree import few
from medoid.tree.problem import Problem

_ROUNDING = 1e-13


def broken(job: Job, inputs: Inputs, problem: Problem, whole: pa.Table, picks: pa.Table) -> pa.Table:
    """As many picks in each group. They and the rows of the `whole` groups have their group's "number".

    All of a group's picks are made anew if that covers as much, since those that do gain may be two of one
    scene. Otherwise only the idle ones are.
    """
    groups = inputs.table("groups")
    rows = _Rows(job, inputs, problem, labelled(inputs, whole), groups, lookup.given_of(job, inputs))
    is_open = groups["is_whole"].to_numpy().copy()
    for is_all in True, False:
        number, gains = picks["number"].to_numpy(), rows.gains(picks)
        is_open &= rows.by_group(picks, is_idle := gains == 0) > 0
        if not (is_freed := is_open[number] & (is_idle | is_all)).any():
            break
        other = rows.refilled(picks, is_freed)
        others_gains, of_other = rows.gains(other), other["number"].to_numpy()
        is_taken = is_open & (rows.by_group(other, 1) == rows.by_group(picks, 1))
        is_taken &= rows.by_group(other, others_gains) >= rows.by_group(picks, gains) * (1 - _ROUNDING)
        order = np.argsort(-others_gains, kind="stable")
        picks = pa.concat_tables(
            [picks.filter(~is_taken[number]), other.take(order[is_taken[of_other[order]]])]
        )
        is_open &= ~is_taken
    return picks


@dataclass(frozen=True)
class _Rows:
    job: Job
    inputs: Inputs
    problem: Problem
    whole: pa.Table
    groups: pa.Table
    given: pa.Table | None

    def gains(self, picks: pa.Table) -> np.ndarray:
        rows, centres, threads = self.whole, self._after_given(picks), self.problem.threads
        gains = group_objectives.cover(
            self.job.request, rows, centres, rows["weight"].to_numpy(), threads
        ).gains
        return gains[len(gains) - len(picks) :]

    def by_group(self, table: pa.Table, terms: np.ndarray | int) -> np.ndarray:
        return np.bincount(table["number"].to_numpy(), np.ones(len(table)) * terms, len(self.groups))

    def refilled(self, picks: pa.Table, is_freed: np.ndarray) -> pa.Table:
        """Those places go to the best rows by cosine. A group for which the search gives up has too few."""
        whole, kept, k = self.whole, picks.filter(~is_freed), self.by_group(picks, is_freed).astype(int)
        number, weight, allowed = (whole[name].to_numpy() for name in ("number", "weight", "allowed"))
        closeness = strata.cover(
            Cosine(), whole, self._after_given(kept), None, self.problem.threads
        ).closeness
        loss = Cosine().loss(np.maximum(2 - 2 * closeness, 0)).astype(np.float32)
        allowed = allowed & ~eligible.has_id(whole, kept[ID])
        some = few.Groups.of(self.problem, to_matrix(whole[VECTOR]), weight, loss, number, allowed, k)
        found = few.picks(replace(self.problem, objective=Cosine(), given=None), some, False)
        return pa.concat_tables(
            [kept, whole.take(found[found >= 0]).select(picks.column_names).cast(picks.schema)]
        )

    def _after_given(self, picks: pa.Table) -> pa.Table:
        tables = self.given, labelled(self.inputs, picks)
        return pa.concat_tables(strata.columns(each, VECTOR) for each in tables if each is not None)


def labelled(inputs: Inputs, table: pa.Table) -> pa.Table:
    """The rows, which have their group's "number", with its name."""
    return table.append_column(GROUP, inputs.repeat(inputs.table("groups")[GROUP], table["number"]))
