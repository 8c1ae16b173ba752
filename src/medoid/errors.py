"""The one error tree. An error keeps its class when it crosses HTTP.

Error
├── BadRequest          exit 2: asking again will not help
│   ├── NotFound
│   ├── Conflict
│   │   └── Stale
│   ├── TooLarge
│   ├── Unauthorized
│   └── Forbidden
└── Unavailable         exit 3: cannot be done now
    ├── Busy
    └── Cancelled
"""

import errno
import re

HIDDEN = "***"
NEWER_RECORD = "the catalog holds a record of format"
"""How every release says that it is too old to serve, in a 500."""
_LONGEST = 8192  # characters of a message, which may quote anything that a user has sent
# A password may hold any character, so after "user:" all is hidden up to the last "@". A port is no password.
_USER = re.compile(
    r"://(?:[^/\s:\[]*:(?!:|[0-9]+(?:[^\w@]|$))(?:(?:(?!://).)*(?=@)|[^\s'\"]*)|[^/\s?#]*(?=@))"
)
_URL = re.compile(r"://\S+")
_QUERY = re.compile(r"[?#].*[^:,;'\")]")
_QUERY_OF_KEY = re.compile(r"\?.*[^:,;'\")]")
_HAS_KEYS = re.compile(r"\b(file|s3a?|gs|gcs|abfs|az|oss|zip|tar)$")  # in which a "#" is part of a name


def without_credentials(text: str) -> str:
    """The text, with the user, password and query of each URL in it hidden."""
    return _URL.sub(_without_query, _USER.sub(f"://{HIDDEN}", text))


def _without_query(url: re.Match[str]) -> str:
    is_key = _HAS_KEYS.search(url.string, max(url.start() - 4, 0), url.start()) and url[0].count("://") == 1
    return (_QUERY_OF_KEY if is_key else _QUERY).sub(f"?{HIDDEN}", url[0])


def encodable(text: str) -> str:
    """With escapes for the bytes of a file's name that are not UTF-8."""
    return text.encode(errors="backslashreplace").decode()


class Error(Exception):
    """Base of every error that medoid raises on purpose. Raised itself only for an internal fault."""

    status = 500
    exit_code = 1

    def __init__(self, message: object = "") -> None:
        text = str(message)
        super().__init__(without_credentials(encodable(text[:_LONGEST])) + "..." * (len(text) > _LONGEST))


class BadRequest(Error):
    """The request or its input is wrong."""

    status = 400
    exit_code = 2


class NotFound(BadRequest):
    """No such collection, snapshot, job or file."""

    status = 404


class Conflict(BadRequest):
    """The request contradicts what is already there."""

    status = 409


class Stale(Conflict):
    """The request may have come late, so it was not carried out. A sender who still waits asks anew."""

    status = 412


class TooLarge(BadRequest):
    """The request is past a stated limit."""

    status = 413


class Unauthorized(BadRequest):
    """The token is missing, unknown or revoked."""

    status = 401


class Forbidden(BadRequest):
    """The token does not allow this."""

    status = 403


class Unavailable(Error):
    """Data is out of reach, or time ran out."""

    status = 503
    exit_code = 3


class Busy(Unavailable):
    """The cluster is pushing back: wait, then ask again."""

    status = 429
    retry_after = 0.0
    """The least seconds to wait, if the cluster has said."""


class Cancelled(Unavailable):
    """The job was cancelled."""

    status = 410


_BY_STATUS = {
    kind.status: kind
    for kind in (
        BadRequest,
        NotFound,
        Conflict,
        Stale,
        TooLarge,
        Unauthorized,
        Forbidden,
        Unavailable,
        Busy,
        Cancelled,
    )
}


def from_status(status: int, message: str) -> Error:
    """The error that an HTTP status stands for."""
    return _BY_STATUS.get(status, Error)(message)


def is_shortage(error: BaseException) -> bool:
    """Whether the process or its box is short of something. That passes, and can strike any line."""
    passing = errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.EAGAIN
    return isinstance(error, OSError) and error.errno in passing
