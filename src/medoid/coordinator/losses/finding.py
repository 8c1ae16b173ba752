"""Telling which files no node shows, whose they are, and whether that may pass."""

from collections import defaultdict
from dataclasses import dataclass, field

from medoid.api.losses import Loss
from medoid.api.operations import some_of
from medoid.catalog.data import HEADS, Batch, Collection, File, Head, Relative
from medoid.catalog.etcd import Etcd
from medoid.catalog.fallbacks import FALLBACKS, Fallback
from medoid.catalog.jobs import OUTLINES, job_of_blob
from medoid.catalog.layout import Layout
from medoid.catalog.losses import CONTENTS
from medoid.catalog.purges import PURGES
from medoid.catalog.tables import Stored
from medoid.coordinator.data.dropped import stand_in
from medoid.coordinator.upkeep.survey import Listed, Listing, Survey
from medoid.net.loops import breathing


@dataclass
class Missing:
    """Those of one collection's files that no node shows, and that are all lost or all out of reach."""

    collection: Collection
    head: Stored[Head]
    layout: Layout | None
    """None if it cannot be read."""
    is_lost: bool
    silent: set[str] = field(default_factory=set)
    """The nodes that may yet have a copy."""
    is_dropped: bool = False
    """Only its jobs' files outlast a collection. `collection` and `head` then stand for an empty one."""
    has_layout_file: bool = False
    segments: set[str] = field(default_factory=set)
    batches: list[Stored[Batch]] = field(default_factory=list)
    job_files: list[Stored[File]] = field(default_factory=list)
    purge_lists: list[Stored[File]] = field(default_factory=list)
    derived: list[Stored[File]] = field(default_factory=list)
    """Manifests and frames, which follow from the rows."""
    fallback: Fallback | None = None
    """From which lost segments, or a lost layout, may be made again."""

    @property
    def owner(self) -> Relative:
        """The collection that users know, if these are the files of an import's stage."""
        return self.collection.stage_of or Relative.of(self.collection)

    @property
    def lacks_layout(self) -> bool:
        return self.has_layout_file and self.layout is None

    @property
    def stops_seals(self) -> bool:
        return bool(self.lacks_layout or self.segments or self.batches)

    @property
    def files(self) -> int:
        """Those that cannot be made again."""
        lists = self.segments, self.batches, self.job_files, self.purge_lists
        return self.lacks_layout + sum(map(len, lists))

    @property
    def rows(self) -> int:
        """At most so many sealed rows are in the files, or may have been deleted or replaced by them."""
        if self.layout is None:
            return self.head.record.rows * self.has_layout_file
        in_tail = (each for each in self.layout.tail() if each.file.name in self.segments)
        total = sum(each.versions for each in in_tail)
        for tablet in self.layout.tablets:
            at = [n for n, each in enumerate(tablet.segments) if each.file.name in self.segments]
            if not all(tablet.segments[n].is_tail for n in at):
                total += min(tablet.rows, sum(each.versions for each in tablet.segments[: at[-1] + 1]))
        return min(total, self.head.record.rows)


async def find_missing(store: Etcd, survey: Survey, listing: Listing) -> list[Missing]:
    """A file may have left the catalog since it was listed, so whoever acts on this compares its record."""
    short = await survey.short(listing)
    unseen = [
        listed
        async for listed in breathing(listing.files if short else ())
        if short.get(listed.file.name) == 0 and not survey.showing(listed.file)
    ]
    if not unseen:
        return []
    silent = {name for name, held in survey.holdings.items() if not held.answers}
    layouts = {collection.uid: layout for collection, layout in listing.layouts}
    found: dict[tuple[str, bool], Missing] = {}
    by_uid, names = await _by_collection(store, unseen)
    heads = {each.key: each.record for each in await HEADS.get_many(store, list(by_uid))}
    for uid, own in by_uid.items():
        if uid in heads and uid in listing.collections:
            collection, head = listing.collections[uid], listing.heads[uid]
        elif uid in names and uid not in heads and uid not in listing.collections:
            collection = stand_in(names[uid], uid)
            head = Stored(uid, Head(schema=collection.schema), 0, 0)
        else:
            continue
        for listed in own:
            match listed.record:
                case Stored(record=Batch(), created=created) if created <= heads[uid].sealed_through:
                    continue  # it was sealed, and its copies deleted, while the nodes were being asked
            awaited = silent.intersection(listed.file.holders)
            new = Missing(collection, head, layouts.get(uid), not awaited, is_dropped=uid not in heads)
            missing = found.setdefault((uid, not awaited), new)
            missing.silent |= awaited or {
                name
                for name in silent
                if name in listed.file.struck or listed.file.name in survey.holdings[name].names
            }
            _add(missing, listed)
    for missing in found.values():
        if missing.is_lost and (missing.segments or missing.lacks_layout):
            await _add_fallback(store, survey, missing, silent)
    return sorted(found.values(), key=lambda each: (not each.is_lost, each.collection.name))


async def _add_fallback(store: Etcd, survey: Survey, missing: Missing, silent: set[str]) -> None:
    stored = await FALLBACKS.get(store, missing.collection.uid + "/")
    if stored and stored.record.through == missing.head.record.epoch:
        missing.fallback = stored.record
        for base in stored.record.bases:
            missing.silent |= {name for name in silent if survey.nodes[name].machine not in base.takers}


async def _by_collection(store: Etcd, files: list[Listed]) -> tuple[dict[str, list[Listed]], dict[str, str]]:
    """The files by their collection's uid, and the names by which jobs know those collections."""
    names = {}
    by_uid, by_job = defaultdict[str, list[Listed]](list), defaultdict[str, list[Listed]](list)
    asked_in = {each.key: each.record.part_of for each in await PURGES.scan(store) if each.record.part_of}
    for listed in files:
        match listed.record:
            case Collection(uid=uid):
                by_uid[uid].append(listed)
            case Stored(key=key, record=Batch() | Head()):
                by_uid[key.partition("/")[0]].append(listed)
            case Stored(key=key) if job := job_of_blob(key):
                by_job[job].append(listed)
            case Stored(key=key) if "/" in key:  # KIND/uid/..., or else no collection's
                key = key.partition("/")[2]
                by_uid[asked_in.get(key, key).partition("/")[0]].append(listed)
    for outline in await OUTLINES.get_many(store, list(by_job)) if by_job else ():
        by_uid[outline.record.collection_uid] += by_job[outline.key]
        names[outline.record.collection_uid] = outline.record.info.collection
    return by_uid, names


def _add(missing: Missing, listed: Listed) -> None:
    match listed.record:
        case Stored(record=Head()):
            missing.has_layout_file = True
        case Stored(record=Batch()) as batch:
            missing.batches.append(batch)
        case Stored(key=key) as blob:
            kinds = {"jobs": missing.job_files, "purges": missing.purge_lists}
            kinds.get(key.partition("/")[0], missing.derived).append(blob)
        case _:
            missing.segments.add(listed.file.name)


async def report(store: Etcd, missing: Missing) -> Loss:
    contents = (
        await CONTENTS.get_many(store, [each.key for each in missing.batches]) if missing.batches else []
    )
    return Loss(
        collection=missing.collection.name,
        uid=missing.collection.uid,
        state="lost" if missing.is_lost else "out-of-reach",
        files=missing.files,
        rows=missing.rows,
        of_rows=missing.head.record.rows,
        writes=len(missing.batches),
        written_rows=sum(each.record.rows for each in contents),
        jobs=sorted({job_of_blob(each.key) or "" for each in missing.job_files}),
        silent=sorted(missing.silent),
    )


def explain(loss: Loss) -> str:
    """The cause and the step, for `status` and for a refused write."""
    size = f" of {loss.written_rows:,} rows" * bool(loss.written_rows)
    parts = {
        f"up to {loss.rows:,} of its {loss.of_rows:,} rows": loss.rows,
        f"{loss.writes:,} unsealed write{'s' * (loss.writes > 1)}{size}": loss.writes,
        f"the jobs {some_of(loss.jobs, 3)}": loss.jobs,
    }
    held = ", and ".join(text for text, applies in parts.items() if applies)
    count = f"{loss.files:,} files" if loss.files > 1 else "a file"
    files = count + f" ({held})" * bool(held)
    name = f"Collection {loss.collection!r}"
    remove = "`medoid nodes remove NAME`"
    if loss.state == "out-of-reach":
        return f"{name} has {files} out of reach on {some_of(loss.silent)}. If gone for good, run {remove}."
    accept = f"run `medoid collection accept-loss {loss.collection.partition(' ')[0]}`"  # a stage's has more
    if loss.silent:
        return (
            f"{name} has lost {files}, unless a copy is on the silent {some_of(loss.silent)}. Start those or "
            f"run {remove}. Then bring a disk with a copy back, or {accept}."
        )
    return f"{name} has lost {files}: only a removed node can have a copy. Bring it back, or {accept}."
