"""A segment's name tells its collection, so one whose layout is out of reach casts no doubt on the others."""

import secrets

from medoid.catalog.tables import InBackup, Table

_KIND = "segment"
_DIGITS = 8  # of the uid. Two collections that share them only wait for each other
_TAIL = 16  # random digits, so no two names share them
# uid: `tail_of` each old one that its layout may list
OLD_SEGMENTS = Table("old-segments/", list[str], InBackup.REBUILT)


def segment_kind(uid: str) -> str:
    """The middle of its file's name."""
    return f"{_KIND}-{uid[:_DIGITS]}"


def family_of(uid: str) -> str:
    """What the uids of a collection and its stages have in common."""
    return uid[:_DIGITS]


def stage_uid(uid: str) -> str:
    """A new one, whose segments are named as that collection's are."""
    return family_of(uid) + secrets.token_hex(4)


def is_segment(name: str) -> bool:
    return f"-{_KIND}-" in name


def is_old_segment(name: str) -> bool:
    """Release 0.3.0 or an earlier one wrote it."""
    return is_segment(name) and name.count("-") == 2


def tail_of(name: str) -> str:
    return name[-_TAIL:]


def is_anothers_segment(name: str, uid: str) -> bool:
    """Up to release 0.3.0 the name did not say, so such a one may be any collection's."""
    match name.split("-"):
        case [_, kind, digits, _] if kind == _KIND:
            return not uid.startswith(digits)
    return False
