"""Which files the IDs PREFIX/FILE/ROW were made from, so that no other file takes them unasked.

An import that brings new content records it in a claim, which goes again if the import is abandoned.
Only a finished import settles whose rows have the IDs, so the claim of an unfinished one hides no other.
Prefixes and names are kept as digests, since they are part of rows' IDs, which a purge must be able to erase.

UID/PREFIX/TURN      the claim of the import in that turn
UID/PREFIX/TURN-1~   the names under which it found rows that came with their IDs

Either goes on in pages, under its key and +NUMBER. Up to release 0.7.0 a *wide* claim stood for the files of
a large import: it has the empty name, and one digest of them all.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from medoid.api.collections import EVERY_FILE, BeginImport, MadeIds
from medoid.api.importing import CLAIMS_A_PAGE, claim_digest, widened
from medoid.catalog.data import ID_CLAIMS, IMPORTS, Collection, Import, SnapshotRecord
from medoid.catalog.etcd import Etcd, Op
from medoid.catalog.tables import Stored
from medoid.errors import HIDDEN, Conflict

Claims = Sequence[Stored[dict[str, str]]]

_UNKNOWN = "?"  # a content that no file has
_EVERY = claim_digest(EVERY_FILE)


class _Page(dict[str, str]):
    least_format = 8


class _Held(NamedTuple):
    content: str
    rows: int | None  # release 0.3.0 did not record them
    place: int = 0
    turn: int = 0
    unfinished: Import | None = None
    is_wide: bool = False


@dataclass
class Taking:
    """What a run does to the claims under its prefix."""

    resumes: bool
    """Whether it joins the unfinished import of its files. Not if its rows would give way to other files'."""
    key: str | None = None
    """Of its claim, if it needs one."""
    records: dict[str, dict[str, str]] = field(default_factory=dict)
    pages: dict[str, dict[str, str]] = field(default_factory=dict)
    """They are written first, and count once the import has begun."""
    outdated: dict[str, int | None] = field(default_factory=dict)
    """As in ImportInfo."""
    is_admitted: bool = False
    """It counts against the quota, and its pages are written."""

    def add(self, key: str, place: int, name: str, text: str) -> None:
        """`place` is the file's among all, so that any copy of the request puts it on the same page."""
        first, number = self.records.setdefault(key, {}), place // CLAIMS_A_PAGE
        page = self.pages.setdefault(f"{key}+{number:04}", _Page()) if number else first
        page[claim_digest(name)] = text


class _Judged(NamedTuple):
    taking: Taking
    seen: int
    imports: int
    open_turns: list[int]
    joins: int


class _Standing:
    """The claims under one prefix, as they bear on some files."""

    def __init__(self, claims: Claims, unfinished: Iterable[Import], made: MadeIds) -> None:
        self._files, self._whole = made.files, widened(made).files[EVERY_FILE]
        self._ever = defaultdict[str, list[_Held]](list)
        self.strays = defaultdict[int, set[str]](set)
        """For each unfinished import, by its turn. Any other looks for such rows itself."""
        by_turn = {each.number: each for each in unfinished}
        for place, stored in enumerate(claims):
            running = by_turn.get(turn := turn_of(stored.key))
            if running and "~" in stored.key:
                self.strays[turn].update(stored.record)
            elif not running or running.stage:
                for name, text in stored.record.items():
                    self._ever[name].append(_Held(*_parsed(text)[:2], place, turn, running, name == _EVERY))

    def ever(self, name: str) -> list[_Held]:
        """Oldest first."""
        names = self._ever if name == EVERY_FILE else (_EVERY, claim_digest(name))
        return sorted((it for each in names for it in self._ever.get(each, ())), key=lambda it: it.place)

    def now(self, name: str) -> list[_Held]:
        """The last finished claim, if there is one, and all the unfinished ones since."""
        if name != EVERY_FILE:
            return _since_finished(self.ever(name))
        wide = _since_finished(self._ever.get(_EVERY, []))
        since = wide[0].place if wide and not wide[0].unfinished else 0
        return [it for held in self._ever.values() for it in _since_finished(held) if it.place >= since]

    def differs(self, name: str, held: _Held) -> bool:
        return held.content != (self._whole if held.is_wide else self._files[name])

    def is_silent(self, name: str, held: _Held) -> bool:
        """A finished wide claim of other files does not say whether one of them had this name."""
        return held.is_wide and not held.unfinished and name != EVERY_FILE and self.differs(name, held)

    def is_claimed(self, name: str) -> bool:
        settled = (it for it in self.now(name) if not it.unfinished and not self.is_silent(name, it))
        return any(it.is_wide or name != EVERY_FILE for it in settled)


def _since_finished(held: list[_Held]) -> list[_Held]:
    return held[max((at for at, each in enumerate(held) if not each.unfinished), default=0) :]


def keys_for(uid: str, made: MadeIds) -> str:
    return f"{uid}/{claim_digest(made.prefix)}/"


def turn_of(key: str) -> int:
    """Of the import that made the claim. 0 if it came with a copy."""
    return int(key.rpartition("/")[2][:6]) + ("~" in key)


def forgetting(key: str) -> list[Op]:
    """All that the import with this claim has recorded."""
    return [ID_CLAIMS.delete(key), *map(ID_CLAIMS.delete_under, (key + "+", _strays_key(key)))]


def _strays_key(key: str) -> str:
    return f"{key[:-6]}{turn_of(key) - 1:06}~"


async def with_unfinished(store: Etcd, under: str) -> tuple[Claims, list[Import]]:
    """The claims under a prefix and the collection's imports, as they were at the caller's last read."""
    at, uid = store.revision, under.partition("/")[0]
    held, imports = await asyncio.gather(ID_CLAIMS.scan(store, under, at), IMPORTS.scan(store, uid + "/", at))
    return held, [each.record for each in imports]


async def claimed_names(store: Etcd, uid: str, prefix_digest: str) -> set[str]:
    return {name for each in await ID_CLAIMS.scan(store, f"{uid}/{prefix_digest}/") for name in each.record}


def is_same_input(source: str, other: str) -> bool:
    """URLs that differ only in their hidden users or queries may be different inputs."""
    return source == other and HIDDEN not in source


def unclaimed(claims: Claims, unfinished: Sequence[Import], made: MadeIds) -> list[str]:
    """The names of which no finished import has recorded anything."""
    standing = _Standing(claims, unfinished, made)
    return [name for name in made.files if not standing.is_claimed(name)]


class Claimant:
    """A run that tries to begin. Its judgement stands until a claim under its prefix is made or finished.

    Many files take long to judge, so a run that did that anew after each other import's start could starve.
    """

    def __init__(self, store: Etcd, request: BeginImport, with_rows: set[str]) -> None:
        self._etcd, self._request, self._with_rows = store, request, with_rows
        self._last: _Judged | None = None

    async def taking(
        self, collection: Collection, turn: int, unfinished: Sequence[Import], same: Import | None, seen: int
    ) -> Taking:
        """`seen` is a revision from before the `unfinished` imports were read."""
        if not (made := self._request.made_ids):
            return Taking(resumes=True)
        under, joins = keys_for(collection.uid, made), same.number if same else 0
        if (last := self._last) and last.joins == joins:
            turns = *last.open_turns, *range(last.imports + 1, collection.imports + 1)
            found = await ID_CLAIMS.get_many(self._etcd, [f"{under}{each:06}" for each in turns])
            if all(each.revision <= last.seen for each in found):
                return last.taking
        asked = f"{under}{turn:06}", await ID_CLAIMS.scan(self._etcd, under), unfinished
        taking = await asyncio.to_thread(_judge, *asked, self._request, self._with_rows, same)
        self._last = _Judged(taking, seen, collection.imports, [each.number for each in unfinished], joins)
        return taking


def _judge(
    key: str,
    claims: Claims,
    unfinished: Sequence[Import],
    request: BeginImport,
    with_rows: set[str],
    same: Import | None,
) -> Taking:
    """It refuses files that may not have their IDs. `key` would be that of the run's claim.

    `with_rows` are the unclaimed names that rows have, and `same` is the unfinished import of these files.
    """
    made, turn = request.made_ids, turn_of(key)
    assert made
    standing = _Standing(claims, unfinished, made)
    now = {name: standing.now(name) for name in made.files}

    def is_taken_since(since: int, name: str) -> bool:
        newest = now[name] if name == EVERY_FILE else now[name][-1:]
        return any(each.turn > since and standing.differs(name, each) for each in newest)

    if same and same.number != turn and any(is_taken_since(same.number, name) for name in made.files):
        same = None
    # An unfinished import of the same path on the same machine is of the files before their mending.
    sources = [request.source, *([same.source] if same else [])]
    mended = {it.number for it in unfinished if any(is_same_input(it.source, each) for each in sources)}
    # An earlier import may give its claim up, or may yet make one and must then see this one's.
    is_first = not any(each.number < turn for each in unfinished)
    taking = Taking(resumes=same is not None)
    for place, (name, content) in enumerate(made.files.items()):
        if same:  # it gives way to the rows that have come since its turn
            has_strays = claim_digest(name) in standing.strays[same.number]
        else:
            has_strays = name in with_rows and not standing.is_claimed(name)
        rivals = [it for it in now[name] if standing.differs(name, it) and not standing.is_silent(name, it)]
        in_the_way = [each for each in rivals if each.rows != 0 and each.turn not in mended]
        if not made.replace and (has_strays or in_the_way):
            raise _in_the_way(f"{made.prefix[:200]}/{name[:200] or '*'}/*", in_the_way)
        if any(each.turn > turn and standing.differs(name, each) for each in now[name]):
            raise _overtaken()  # whose deletes could not know of this file's rows
        if has_strays:
            taking.add(_strays_key(key), place, name, _UNKNOWN)
        own = [it for it in now[name] if not it.unfinished and it.is_wide == (name == EVERY_FILE)]
        if rivals or not (is_first and own and own == now[name]):
            taking.key = key
            taking.add(key, place, name, f"{content} {made.rows[name]}" if name in made.rows else content)
        # Release 0.3.0, which counted no rows, may have numbered even the same file's otherwise.
        earlier = standing.ever(name) if made.replace else rivals
        counts = [each.rows for each in earlier if standing.differs(name, each) or each.rows is None]
        if has_strays or None in counts or (counts and name == EVERY_FILE):
            taking.outdated[name] = None
        elif counts:
            taking.outdated[name] = max(count or 0 for count in counts)
    return taking


def _in_the_way(ids: str, rivals: list[_Held]) -> Conflict:
    if not rivals:
        return Conflict(
            f"rows from an unknown file have the IDs {ids}. "
            "Give --id-from-path another prefix, or add --replace if they are to be replaced"
        )
    if all(each.unfinished for each in rivals):
        return Conflict(
            f"an unfinished import makes the IDs {ids} from a file with other content. Abandon it (see "
            "`medoid imports list`), give --id-from-path another prefix, or add --replace to replace its rows"
        )
    return Conflict(
        f"an earlier import made the IDs {ids} from a file with other content, and these rows would replace "
        "its rows. Give --id-from-path another prefix, or add --replace if that is meant"
    )


async def committing(store: Etcd, key: str) -> Op:
    """Writes a claim again, since its revision tells which snapshots have the rows.

    A later import that replaces uncounted files searches for their rows, and finds no staged ones.
    An earlier one that seemed to have stopped may have been finished after all.
    """
    held, imports = await with_unfinished(store, key.rpartition("/")[0] + "/")
    unfinished = {each.number: each for each in imports}
    claims, first = defaultdict[str, dict[str, str]](dict), dict[str, str]()
    for each in held:
        if not (running := unfinished.get(turn_of(each.key))) or running.stage:
            claims[each.key.partition("+")[0]] |= each.record
        first = each.record if each.key == key else first
    own, settled = claims[key], dict[str, str]()
    for other, files in claims.items():
        if other > key and files != own:
            uncounted = (name for name in own.keys() & files.keys() if _parsed(own[name]).rows is None)
            if _EVERY in own or _EVERY in files or any(own[name] != files[name] for name in uncounted):
                raise _overtaken()
        elif other < key and turn_of(other) not in unfinished:
            settled = {} if _EVERY in files else settled
            settled.update(files)
    if (running := unfinished.get(turn_of(key))) and not running.replaces:
        pairs = ((_parsed(own[name]), _parsed(settled[name])) for name in own.keys() & settled.keys())
        if any(had.content != new.content and had.rows != 0 for new, had in pairs):
            raise Conflict(
                "an earlier import has made the same IDs from other files meanwhile, and these rows would "
                "replace its rows: run this again with --replace if that is meant, or else abandon it"
            )
    return ID_CLAIMS.put(key, first)


def _overtaken() -> Conflict:
    return Conflict(
        "a later import has made the same IDs from other files meanwhile: if these are to replace those, "
        "run this again with --replace"
    )


def copied(claims: Claims, unfinished: set[int], uid: str, snapshot: Stored[SnapshotRecord]) -> Iterator[Op]:
    """The claims of a collection's finished imports, for the copy `uid` of one of its snapshots."""
    last: dict[tuple[str, str], str] = {}
    revisions = {each.key: each.revision for each in claims}
    for place, stored in enumerate(claims):
        prefix = stored.key.split("/")[1]
        if "-" in prefix:  # under an import's ID, release 0.6.0 noted the claims that it reused
            continue
        if turn_of(stored.key) in unfinished:
            continue
        files = dict(stored.record)
        # An import's commit writes the first page of its claim again.
        revision, imports = (
            revisions.get(stored.key.partition("+")[0], stored.revision),
            snapshot.record.imports,
        )
        is_later = revision > snapshot.created and not (imports and turn_of(stored.key) <= imports)
        for name, text in stored.record.items():
            content = _parsed(text).content
            earlier = last.get((prefix, name), last.get((prefix, _EVERY), content))
            if is_later and (earlier != content or name == _EVERY):  # the rows may be either's
                files[name] = _UNKNOWN + text.removeprefix(content)
            last[prefix, name] = _parsed(files[name]).content
        yield ID_CLAIMS.put(f"{uid}/{prefix}/{0:06}.{place:09}", files)  # before any of the copy's own


def _parsed(text: str) -> _Held:
    content, _, rows = text.partition(" ")
    return _Held(content, int(rows) if rows else None)
