"""Which failures of a store may pass, and how long one call to it may take, whatever its protocol."""

import errno
import re
import threading
from collections.abc import Callable
from concurrent.futures import Future, wait
from http import HTTPStatus
from typing import Any, TypeVar

from medoid.errors import Unavailable

T = TypeVar("T")

PASSING_STATUSES = (408, 425, 429, 500, *range(502, 600))
_BUSY = errno.EBUSY, getattr(errno, "EREMOTEIO", errno.EIO)  # what s3fs makes of 503 and 500
# The stores' libraries are optional, and their errors are not of Python's classes.
_OUT_OF_REACH = re.compile(
    "Connect|Timeout|IncompleteRead|ClientPayload|HTTPClientError|Service(Request|Response)Error"
)
# Lance, delta-rs and Arrow give a store's failures only as text. Any but a refusal may pass.
_OF_A_STORE = re.compile(r"Generic \w+ error|AWS Error|google::cloud::Status|Azure Error")
_REFUSED = re.compile(
    r"(status|status code|Error):? \[?4(?!08|25|29)\d\d\b|ACCESS_DENIED|PERMISSION_DENIED|UNAUTHENTICATED"
    r"|INVALID_|NO_SUCH_|NOT_FOUND|SIGNATURE_|ExpiredToken|status 301|without LOCATION|builder error"
    r"|Generic (Config|Local\w*|Memory) error|Failed to get AWS credentials"
)
_LONGEST_CALL = 540.0  # seconds, within the ten minutes for which a transfer may stand still


def has_changed(error: BaseException) -> bool:
    """Whether a store refused a read because the file is no longer the one that was opened."""
    if type(error).__name__ == "FileExpired" or HTTPStatus.PRECONDITION_FAILED in _statuses(error):
        return True
    return error.__cause__ is not None and has_changed(error.__cause__)


def may_pass(error: BaseException) -> bool:
    if has_changed(error):  # to which s3fs gives the errno of a busy store
        return False
    if any(_OUT_OF_REACH.search(kind.__name__) for kind in type(error).__mro__):
        return True
    if getattr(error, "errno", 0) in _BUSY or any(each in PASSING_STATUSES for each in _statuses(error)):
        return True
    if _OF_A_STORE.search(str(error)) and not _REFUSED.search(str(error)):
        return True
    return error.__cause__ is not None and may_pass(error.__cause__)


def _statuses(error: BaseException) -> list[object]:
    """Each library has its own place for that of the reply."""
    if isinstance(reply := getattr(error, "response", None), dict):
        return [reply.get("ResponseMetadata", {}).get("HTTPStatusCode")]
    return [
        getattr(each, name, None) for each in (error, reply) for name in ("status", "status_code", "code")
    ]


def in_time(call: Callable[..., T], *arguments: Any, **named: Any) -> T:
    """One deadline around all the tries that a library nests. A late call is left to end by itself."""
    outcome = Future[T]()

    def run() -> None:
        try:
            outcome.set_result(call(*arguments, **named))
        except BaseException as error:
            outcome.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    if not wait([outcome], _LONGEST_CALL).done:
        raise Unavailable(f"the store has not answered for {_LONGEST_CALL:.0f} s")
    return outcome.result()
