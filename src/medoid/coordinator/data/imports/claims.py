"""Which files the IDs PREFIX/FILE/ROW were made from, so that no other file takes them unasked.

An import that brings new content records it in a claim. Prefixes and names are kept as digests, since they
are part of rows' IDs, which a purge must be able to erase.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from medoid.api.collections import EVERY_FILE, MadeIds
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

    under: str = ""
    """How their keys start."""
    new: dict[str, str] = field(default_factory=dict)
    reused: dict[str, str] = field(default_factory=dict)
    """Its other files, which finished imports have claimed."""
    are_taken: bool = False
    """Whether other files hold any of its IDs."""
    outdated: dict[str, int | None] = field(default_factory=dict)
    """As in ImportInfo."""

    def reuse_key(self, import_key: str) -> str:
        return f"{import_key}/{self.under.split('/')[1]}"

    def clashes(self, files: dict[str, str]) -> bool:
        """Whether an import of these files would write other rows to its IDs."""
        ours, theirs = (
            {name: _parsed(text).content for name, text in each.items()}
            for each in (self.new | self.reused, files)
        )
        if _EVERY in ours or _EVERY in theirs:
            return bool(ours and theirs) and ours != theirs
        return any(theirs.get(name, content) != content for name, content in ours.items())


def keys_for(uid: str, made: MadeIds) -> str:
    return f"{uid}/{claim_digest(made.prefix)}/"


async def claimed_names(store: Etcd, uid: str, prefix_digest: str) -> set[str]:
    return {name for each in await ID_CLAIMS.scan(store, f"{uid}/{prefix_digest}/") for name in each.record}


def is_same_input(source: str, other: str) -> bool:
    """URLs that differ only in their hidden users or queries may be different inputs."""
    return source == other and HIDDEN not in source


def take(under: str, claims: Claims, made: MadeIds, source: str, unfinished: Sequence[Import]) -> Taking:
    """`claims` are those `under` the prefix, oldest first."""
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
    taking = Taking(under)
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
        is_settled = own and not rivals and own.key not in unsettled  # which may give it up
        text = f"{content} {made.rows[name]}" if name in made.rows else content
        (taking.reused if is_settled else taking.new)[digest] = text
        names = list(ever) if name == EVERY_FILE else [digest, _EVERY]
        earlier = [each for other in names for each in ever[other]]
        # Release 0.3.0, which counted no rows, may have numbered even the same file's otherwise.
        if counts := [each.rows for each in earlier if each.content != content or each.rows is None]:
            is_known = name != EVERY_FILE and None not in counts
            taking.outdated[name] = max(count or 0 for count in counts) if is_known else None
    return taking


def unclaimed(claims: Claims, made: MadeIds) -> list[str]:
    """The names of which nothing is recorded."""
    known = {name for stored in claims for name in stored.record}
    return [] if _EVERY in known else [name for name in made.files if claim_digest(name) not in known]


def of_unknown_files(under: str, number: int, names: Sequence[str]) -> Stored[dict[str, str]]:
    """A claim that comes just before import `number`'s, for rows that came with their IDs."""
    return Stored(f"{under}{number - 1:06}~", dict.fromkeys(map(claim_digest, names), _UNKNOWN), 0, 0)


def copied(claims: Claims, uid: str, snapshot: Stored[SnapshotRecord]) -> Iterator[Op]:
    """All of a collection's claims, for the copy `uid` of one of its snapshots."""
    last: dict[tuple[str, str], str] = {}
    for place, stored in enumerate(claims):
        _, prefix, number = stored.key.split("/")
        if "-" in prefix:  # an import's ID, under which are the claims that it reuses
            continue
        files = dict(stored.record)
        is_later = stored.created > snapshot.created and not _is_counted(number, snapshot.record.imports)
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
