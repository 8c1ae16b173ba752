"""A commit gives a tablet the rows of running its changes in the order of their turns."""

import pyarrow as pa
from hypothesis import given, settings
from hypothesis import strategies as st

from medoid.rows.placement import Span, arrange
from medoid.rows.schema import ID, Schema
from medoid.storage import segment, writes
from medoid.storage.live import Live
from medoid.storage.part_origins import origin_of, origin_of_write
from medoid.storage.rivals import find_rivals, patch_of
from medoid.storage.segment import STAGED
from medoid.storage.sorted_rows import ShiftedRows, SortedRows

SCHEMA = Schema(dim=0, id_type="int64", attributes={"v": "int64"})
IDS = st.sets(st.integers(0, 5), min_size=1)
STEPS = st.tuples(
    st.sampled_from(["rows", "delete", "begin", "part", "commit", "prune"]), IDS, st.integers(0, 9)
)


def everything(segments):
    return [each.lent(each.rows_of(Span())) for each in segments]


def sealed(segments, kind, ids, value, origin, epoch, oldest_import):
    columns = {ID: sorted(ids)} | ({"v": [value] * len(ids)} if kind == "rows" else {})
    batch = arrange(pa.table(columns), 1)[0].replace_schema_metadata({"$kind": kind})
    labelled, keys = writes.label([(batch, 1, origin)], False), [each.full for each in everything(segments)]
    new = writes.apply(labelled, keys, epoch, oldest_import=oldest_import).versions
    return [*segments, SortedRows(segment.as_stored(new))] if new else segments


def live(segments, epoch):
    rows = Live(segments, Span(), epoch).table(SCHEMA)
    return dict(zip(rows[ID].to_pylist(), rows["v"].to_pylist(), strict=True))


@settings(deadline=None)
@given(st.lists(STEPS, min_size=10, max_size=40))
def test_every_epoch_reads_as_the_changes_in_the_order_of_their_starts(steps):
    own, epoch, turn, running, log, snapshots = [], 0, 0, {}, {}, {}
    for now, (step, ids, draw) in enumerate(steps):
        chosen = sorted(running)[draw % len(running)] if running else None
        if step in ("rows", "delete"):
            epoch, log[now] = epoch + 1, dict.fromkeys(ids, now if step == "rows" else None)
            own = sealed(own, step, ids, now, origin_of_write(turn), epoch, min(running, default=0))
        elif step == "begin":
            running[turn := turn + 1] = now, {}, []
        elif step == "part" and chosen and draw not in (parts := running[chosen][1]):
            parts[draw], stage = dict.fromkeys(ids, now), running[chosen][2]
            stage[:] = sealed(stage, "rows", ids, now, origin_of(chosen, draw), STAGED + len(parts), chosen)
        elif step == "commit" and chosen:
            began, parts, stage = running.pop(chosen)
            log[began] = {one: value for _, part in sorted(parts.items()) for one, value in part.items()}
            before, staged = live(own, epoch), [ShiftedRows(each, epoch - STAGED) for each in stage]
            epoch, found = epoch + len(parts) + 1, own and staged and find_rivals(own, staged, Span(), chosen)
            patch = [patch_of(own, Span(), found.later, epoch)] if found and len(found.later) else []
            own = [*own, *staged, *(SortedRows(segment.as_stored(each)) for each in patch)]
            lost = len(found.replaced) + len(found.gave_way) if found else 0
            assert len(live(own, epoch)) == len(before) + len(log[began]) - lost
        elif step == "prune" and own:
            merged = segment.merge_and_prune(everything(own), sorted(snapshots), sorted(running))
            own = [SortedRows(segment.as_stored(merged))] if merged else []
        due = {one: value for _, change in sorted(log.items()) for one, value in change.items()}
        due = {one: value for one, value in due.items() if value is not None}
        if draw == 0:
            snapshots[epoch] = due
        assert all(live(own, at) == rows for at, rows in (*snapshots.items(), (epoch, due)))
        for at, rows in snapshots.items():  # no two writes have the same value
            now, then = Live(own, Span(), epoch), Live(own, Span(), at)
            assert set(now.without(then).table(SCHEMA)[ID].to_pylist()) == set(
                dict(due.items() - rows.items())
            )
            assert set(then.without(now).table(SCHEMA)[ID].to_pylist()) == set(
                dict(rows.items() - due.items())
            )
