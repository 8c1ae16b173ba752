"""Writing an object only if its name is free, which exports and the recovery location both rest on."""

import random
import time
from collections.abc import Callable

from medoid.errors import BadRequest, Unavailable

_PAUSES = 0.1, 0.2, 0.4, 0.8, 1.6  # the most seconds before each further try
# Another write to that name was under way. S3's reference says to try again, and its libraries do not.
_CONFLICTS = "ConditionalRequestConflict", "OperationAborted"


def unconditional(how: str = "ignores them") -> BadRequest:
    return BadRequest(
        "medoid needs a store with conditional writes (If-None-Match), so that no file is ever replaced by "
        f"mistake, and this one {how}"
    )


def write_conditionally(write: Callable[[], object]) -> None:
    """`write` sends the whole object, since an upload in parts must begin anew after a conflict."""
    for pause in (*_PAUSES, None):
        try:
            write()
            return
        except Exception as error:  # each library has errors of its own
            status, code = _reply_of(error)
            if status == 501 or code == "NotImplemented":
                raise unconditional(f"says: {error}") from None
            if code not in _CONFLICTS:
                raise
            if pause is None:
                raise Unavailable(f"the store keeps reporting another write to that name ({code})") from None
        time.sleep(random.uniform(pause / 2, pause))


def _reply_of(error: BaseException | None) -> tuple[int | None, str | None]:
    """The status and the code of an S3 reply. s3fs keeps them only in the cause of its own error."""
    while error is not None:
        if isinstance(reply := getattr(error, "response", None), dict):
            return reply.get("ResponseMetadata", {}).get("HTTPStatusCode"), reply.get("Error", {}).get("Code")
        error = error.__cause__
    return None, None
