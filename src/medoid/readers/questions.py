"""Work on one file that a pool may have another machine do."""

from typing import Any

import msgspec


class Question(msgspec.Struct, frozen=True, tag=True):
    """A function of a `File`, a `Reader` or a `Shard` that can be sent, and so can what it returns."""

    def __call__(self, subject: Any, /) -> Any:
        raise NotImplementedError
