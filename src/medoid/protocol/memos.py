"""The calls that a node answers about the memos on its disk: see `jobs.memos`."""

import msgspec

from medoid.jobs.memos import Memo, Tops
from medoid.net.wire import Rpc


class Keep(msgspec.Struct, frozen=True):
    """The bulk is the memo's file."""

    collection: str
    epoch: int
    """Of the snapshot that it was made from."""
    memo: Memo
    is_wanted: bool


class Forget(msgspec.Struct, frozen=True):
    through: dict[str, int]
    """By uid: the last epoch that had the purged rows."""


FIND_MEMOS = Rpc("memos.find", tuple[str, Tops], list[Memo], is_rare=True)
"""Of a collection, by its uid."""
READ_MEMO = Rpc("memos.read", tuple[str, Memo], type(None), is_rare=True)
"""The reply's bulk is its file, or empty."""
KEEP_MEMO = Rpc("memos.keep", Keep, bool, is_rare=True)
"""Whether it was kept."""
DROP_MEMO = Rpc("memos.drop", tuple[str, Memo], type(None), is_rare=True)
FORGET_MEMOS = Rpc("memos.forget", Forget, type(None), is_rare=True)
"""Delete all memos of these collections for good, and take no more from those epochs."""
