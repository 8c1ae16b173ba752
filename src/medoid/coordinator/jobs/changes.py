"""What has happened since an annotation's verdicts, as a `Rule` and the columns that it reads."""

from collections.abc import Collection
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from medoid.catalog.data import Judged, Lent, Recipe
from medoid.coordinator.data.snapshots import Extra, Snapshot
from medoid.jobs.shares import standing
from medoid.jobs.shares.standing import Difference, Rule
from medoid.rows.annotating import CHANGED, REPRESENTATIVE, UNCHANGED, names_of
from medoid.rows.filters import columns_in, conditions_on, renamed
from medoid.rows.schema import Origin


class _Column(NamedTuple):
    name: str
    """Among the joined rows' columns."""
    lender: Snapshot | None = None
    """Unless it is the parent's."""
    own: str = ""


def _find(
    named: Collection[str], rows: Snapshot, recipe: Recipe, lent: Collection[str]
) -> dict[str, _Column]:
    """Those columns of the recipe that the rows have, by any name. `lent` has the uids that its job read."""
    joined, pins = rows.joined or (rows,), dict(each.partition("@")[::2] for each in recipe.with_)
    names = names_of({each.collection: each.schema for each in joined})
    found = {name: [_Column(name)] if name == "id" else [] for name in named}
    for each in joined:
        lender = None if each is joined[0] else each
        if lender and each.collection not in pins and each.uid not in lent:
            continue
        if lender and pins.get(each.collection) not in (None, "", each.name):
            continue  # an update reads the pinned snapshot again, whatever this one holds
        for name, own in names[each.collection].items():
            for spelled in [f"{each.collection}.{own}", *[own] * (bool(lender) == (own in recipe.borrowed))]:
                if spelled in found:
                    found[spelled].append(_Column(name, lender, own))
    return {name: its[0] for name, its in found.items() if len(its) == 1}


class _Past:
    """Gathers the joins that give other annotations' columns as they were judged."""

    def __init__(self, judged: Judged) -> None:
        self._lent = {each.uid: each for each in judged.epochs_read}
        self._were_kept = judged.lent is not None
        self._values: dict[str, Extra] = {}
        self._marks: dict[str, Extra] = {}

    @property
    def extras(self) -> list[Extra]:
        return [*self._values.values(), *self._marks.values()]

    def difference(self, columns: Collection[_Column]) -> Difference:
        pairs, unchanged = [], []
        for name, lender, own in columns:
            then = lender and self._lent.get(lender.uid)
            if lender and not (then and self._is_whole(lender, then)):
                since = then.epoch if then and then.epoch <= lender.epoch else 0
                self._marks[lender.uid] = Extra(lender, {UNCHANGED + lender.uid: UNCHANGED}, since)
                unchanged.append(UNCHANGED + lender.uid)
            elif lender and then and then.epoch != lender.epoch:
                join = self._values.setdefault(lender.uid, Extra(lender, {}, at=then.epoch))
                join.names[earlier := f"$then {lender.uid} {own}"] = own
                pairs.append((name, earlier))
        return Difference(pairs, unchanged)

    def _is_whole(self, lender: Snapshot, then: Lent) -> bool:
        """One that release 0.7.0 did not keep is so too, if merges have had nothing to drop."""
        if self._were_kept:
            return then.is_kept
        return then.epoch == lender.epoch or (then.epoch < lender.epoch and lender.died == 0)


@dataclass(frozen=True)
class Change:
    rows: Snapshot
    """The parent's, with the annotations that the job at hand names."""
    annotation: Snapshot
    since: int
    """The parent's epoch that was judged, or 0 if no verdict stands."""
    rule: Rule = field(default_factory=Rule)
    past: tuple[Extra, ...] = ()
    is_dedup: bool = False

    @staticmethod
    def for_update(rows: Snapshot, annotation: Snapshot, judged: Judged, recipe: Recipe) -> "Change":
        """`recipe` is the update's own."""
        old = judged.recipe
        assert old is not None
        # Nothing records which rows came after the top ones.
        stands = old.set_digest == recipe.set_digest and "top" not in recipe.options
        if not (stands and judged.epoch and old.borrowed == recipe.borrowed):
            return Change(rows, annotation, 0, Rule(recipe.where), is_dedup=recipe.kind == "dedup")
        # Release 0.7.0 noted no purge of the set, so any write there may have been one.
        is_thinned = judged.is_thinned or (
            judged.lent is None and old.against_digest != recipe.against_digest
        )
        return _change(rows, annotation, replace(judged, is_thinned=is_thinned), recipe, old, judged.epoch)

    @staticmethod
    def for_reader(rows: Snapshot, annotation: Snapshot, judged: Judged, since: int) -> "Change":
        """Any annotation that the reader does not name is taken to be as it was."""
        if judged.are_picks and not judged.snapshot:  # only its entries say which rows its job saw
            return Change(rows, annotation, rows.epoch, Rule(wants_entries=True))
        if not (annotation.recipe and since):
            return Change(rows, annotation, since)
        return _change(rows, annotation, judged, annotation.recipe, annotation.recipe, since)

    @property
    def _parent(self) -> Snapshot:
        return self.rows.joined[0] if self.rows.joined else self.rows

    @property
    def of_entries(self) -> Snapshot:
        """Only this view has the entries of deleted rows."""
        return self.annotation.with_extras([Extra(self._parent, {UNCHANGED: UNCHANGED}, self.since)])

    @property
    def of_rows(self) -> Snapshot:
        extras = [Extra(self._parent, {CHANGED: CHANGED}, self.since), *self.past]
        if self.is_dedup:
            names = {standing.KEPT: "kept", standing.REPRESENTATIVE: REPRESENTATIVE}
            extras.append(Extra(self.annotation, names))
        elif self.rule.sees_more or self.rule.wants_entries:
            extras.append(Extra(self.annotation, {standing.HAS_ENTRY: UNCHANGED}, self.annotation.epoch))
        return self.rows.with_extras(extras)

    @property
    def sieve(self) -> str | None:
        """A filter that all rows to judge pass, so that a match need not read the others' vectors."""
        if self.rule.sees_more or self.rule.wants_entries:
            return f'"{CHANGED}" or "{standing.HAS_ENTRY}" is null'
        return f'"{CHANGED}"'


def _change(
    rows: Snapshot, annotation: Snapshot, judged: Judged, recipe: Recipe, old: Recipe, since: int
) -> Change:
    is_dedup, prefer = recipe.kind == "dedup", recipe.options.get("prefer")
    named = columns_in(recipe.where) if recipe.where else set()
    found, past = {}, _Past(judged)
    if judged.lent is not None or judged.recipe or not recipe.borrowed:  # 0.7.0 noted only the last job's
        found = _find(
            named | {prefer} if prefer else named, rows, recipe, [it.uid for it in judged.epochs_read]
        )
    ranking = past.difference([found[prefer]] if prefer in found else [])
    now = {name: found[name].name for name in named if name in found}
    filtering, where_then = past.difference([found[name] for name in sorted(now)]), None
    origins: dict[str, Origin] = {now[name]: it for name, it in old.origins.items() if name in now}
    if is_whole := len(now) == len(named):
        where = recipe.where and renamed(recipe.where, now)
    else:
        where = conditions_on(recipe.where or "", now)
    if is_whole and old.where and (filtering.pairs or old.where != recipe.where):
        # The update may have given a column its collection's name, or a cast.
        bare = {name.rpartition(".")[2]: own for name, own in now.items()} | now
        then = {
            name: bare.get(name) or bare.get(name.rpartition(".")[2], name) for name in columns_in(old.where)
        }
        earlier = dict(filtering.pairs)
        origins = {then[name]: origin for name, origin in old.origins.items() if name in then}
        origins |= {earlier[name]: origin for name, origin in origins.items() if name in earlier}
        where_then = renamed(old.where, {name: earlier.get(own, own) for name, own in then.items()})
        filtering = replace(filtering, pairs=[])
    rule = Rule(where, where_then, origins, filtering, ranking, judged.is_thinned or (is_dedup and is_whole))
    return Change(rows, annotation, since, rule, tuple(past.extras), is_dedup)
