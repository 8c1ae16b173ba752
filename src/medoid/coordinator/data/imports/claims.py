"""Which files the IDs PREFIX/FILE/ROW were made from, so that no other file takes them unasked.

An import that brings new content records it in a claim, which goes again if the import is abandoned.
Prefixes and names are kept as digests, since they are part of rows' IDs, which a purge must be able to erase.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from medoid.api.collections import EVERY_FILE, BeginImport, MadeIds
from medoid.api.importing import claim_digest
from medoid.catalog.data import ID_CLAIMS, Import, SnapshotRecord
from medoid.catalog.etcd import Etcd, Op
from medoid.catalog.tables import Stored
from medoid.errors import HIDDEN, Conflict

Claims = Sequence[Stored[dict[str, str]]]

_UNKNOWN = "?"  # a content that no file has


class _Held(NamedTuple):
    content: str
    rows: int | None  # release 0.3.0 did not record them
    key: str


@dataclass
class Taking:
    """What a new import does to the claims under its prefix."""

    key: str | None = None
    """Of its claim, if it needs one."""
    new: dict[str, str] = field(default_factory=dict)
    strays: Stored[dict[str, str]] | None = None
    """A claim just before its own, for rows that came with their IDs."""
    are_taken: bool = False
    """Whether other files hold any of its IDs."""
    replaces: bool = False
    outdated: dict[str, int | None] = field(default_factory=dict)
    """As in ImportInfo."""

    def ops(self) -> list[Op]:
        strays = [ID_CLAIMS.put(self.strays.key, self.strays.record)] if self.strays else []
        return strays + ([ID_CLAIMS.put(self.key, self.new)] if self.key else [])


def keys_for(uid: str, made: MadeIds) -> str:
    return f"{uid}/{claim_digest(made.prefix)}/"


async def claimed_names(store: Etcd, uid: str, prefix_digest: str) -> set[str]:
    return {name for each in await ID_CLAIMS.scan(store, f"{uid}/{prefix_digest}/") for name in each.record}


def is_same_input(source: str, other: str) -> bool:
    """URLs that differ only in their hidden users or queries may be different inputs."""
    return source == other and HIDDEN not in source


async def taken_by(
    store: Etcd, uid: str, turn: int, request: BeginImport, with_rows: set[str], unfinished: Sequence[Import]
) -> Taking:
    """It refuses files that may not have their IDs. `with_rows` are the unclaimed names that rows have."""
    if (made := request.made_ids) is None:
        return Taking()
    held, strays = await ID_CLAIMS.scan(store, under := keys_for(uid, made)), None
    if names := [name for name in unclaimed(held, made) if name in with_rows]:
        if not made.replace:
            raise Conflict(
                f"rows from an unknown file have the IDs {made.prefix[:200]}/{names[0][:200] or '*'}/*. "
                "Give --id-from-path another prefix, or add --replace if they are to be replaced"
            )
        unknown = dict.fromkeys(map(claim_digest, names), _UNKNOWN)
        held.append(strays := Stored(f"{under}{turn - 1:06}~", unknown, 0, 0))
    taking = _take(f"{under}{turn:06}", held, made, request.source, unfinished)
    # An earlier run on these paths may have claimed the IDs, and has not made its deletes.
    was_replacing = any(each.replaces for each in unfinished if is_same_input(each.source, request.source))
    taking.strays, taking.replaces = strays, taking.are_taken or made.replace or was_replacing
    return taking


def _take(key: str, claims: Claims, made: MadeIds, source: str, unfinished: Sequence[Import]) -> Taking:
    """`claims` are those of the prefix, oldest first, and `key` would be the new one's."""
    # An earlier import may give its claim up, or may yet make one and must then see this one's.
    is_first = not any(f"{each.number:06}" < key[-6:] for each in unfinished)
    unsettled = {each.claim for each in unfinished}
    # An unfinished import of the same path on the same machine is of the files before their mending.
    mended = {each.claim for each in unfinished if is_same_input(each.source, source)}
    held: dict[str, _Held] = {}
    ever = defaultdict[str, list[_Held]](list)
    for stored in claims:
        held = {} if _EVERY in stored.record else held
        for name, text in stored.record.items():
            held[name] = _parsed(text, stored.key)
            ever[name].append(held[name])
    taking = Taking()
    for name, content in made.files.items():
        digest = claim_digest(name)
        own = held.get(digest)
        rival = own or held.get(_EVERY)
        rivals = list(held.values()) if name == EVERY_FILE else [rival] if rival else []
        rivals = [each for each in rivals if each.content != content]
        taking.are_taken |= bool(rivals)
        if not made.replace and any(each.rows != 0 and each.key not in mended for each in rivals):
            raise Conflict(
                f"an earlier import made the IDs {made.prefix[:200]}/{name[:200] or '*'}/* from a file "
                "with other content, and these rows would replace its rows. Give --id-from-path another "
                "prefix, or add --replace if that is meant"
            )
        if any(each.key > key for each in rivals):  # whose deletes could not know of this file's rows
            raise _overtaken()
        is_settled = own and not rivals and is_first and own.key not in unsettled
        text = f"{content} {made.rows[name]}" if name in made.rows else content
        if not is_settled:
            taking.key, taking.new[digest] = key, text
        names = list(ever) if name == EVERY_FILE else [digest, _EVERY]
        earlier = [each for other in names for each in ever[other]]
        # Release 0.3.0, which counted no rows, may have numbered even the same file's otherwise.
        if counts := [each.rows for each in earlier if each.content != content or each.rows is None]:
            is_known = name != EVERY_FILE and None not in counts
            taking.outdated[name] = max(count or 0 for count in counts) if is_known else None
    return taking


async def committing(store: Etcd, key: str) -> Op:
    """Writes a claim again, since its revision tells which snapshots have the rows.

    A later import that replaces uncounted files searches for their rows, and finds no staged ones.
    """
    claims = {each.key: each.record for each in await ID_CLAIMS.scan(store, key.rpartition("/")[0] + "/")}
    own = claims.get(key, {})
    for later in (files for other, files in claims.items() if other > key and files != own):
        uncounted = (name for name in own.keys() & later.keys() if _parsed(own[name]).rows is None)
        if _EVERY in own or _EVERY in later or any(own[name] != later[name] for name in uncounted):
            raise _overtaken()
    return ID_CLAIMS.put(key, own)


def _overtaken() -> Conflict:
    return Conflict(
        "a later import has made the same IDs from other files meanwhile: if these are to replace those, "
        "run this again with --replace"
    )


def unclaimed(claims: Claims, made: MadeIds) -> list[str]:
    """The names of which nothing is recorded."""
    known = {name for stored in claims for name in stored.record}
    return [] if _EVERY in known else [name for name in made.files if claim_digest(name) not in known]


def copied(claims: Claims, uid: str, snapshot: Stored[SnapshotRecord]) -> Iterator[Op]:
    """All of a collection's claims, for the copy `uid` of one of its snapshots."""
    last: dict[tuple[str, str], str] = {}
    for place, stored in enumerate(claims):
        _, prefix, number = stored.key.split("/")
        if "-" in prefix:  # under an import's ID, release 0.6.0 noted the claims that it reused
            continue
        files = dict(stored.record)
        # An import's commit writes its claim again.
        is_later = stored.revision > snapshot.created and not _is_counted(number, snapshot.record.imports)
        for name, text in stored.record.items():
            content = _parsed(text).content
            earlier = last.get((prefix, name), last.get((prefix, _EVERY), content))
            if is_later and (earlier != content or name == _EVERY):  # the rows may be either's
                files[name] = _UNKNOWN + text.removeprefix(content)
            last[prefix, name] = _parsed(files[name]).content
        yield ID_CLAIMS.put(f"{uid}/{prefix}/{0:06}.{place:09}", files)  # before any of the copy's own


def _is_counted(key_end: str, imports: int) -> bool:
    """Whether a claim is of the first `imports` imports, or came with a copy."""
    return bool(imports) and int(key_end[:6]) + key_end.endswith("~") <= imports


def _parsed(text: str, key: str = "") -> _Held:
    content, _, rows = text.partition(" ")
    return _Held(content, int(rows) if rows else None, key)


_EVERY = claim_digest(EVERY_FILE)
