"""Tell a connection that ended, or a caller that spoke nonsense, from a fault of this process.

Callers hang up all the time: a second attempt won, a job was cancelled, a user pressed Ctrl-C.
"""

import logging
import ssl

import aiohttp
from aiohttp.http import HttpProcessingError

from medoid.errors import Unavailable

_HARMLESS = ConnectionError, ssl.SSLError, aiohttp.ClientConnectionError, HttpProcessingError
_LIBRARIES = "asyncio", "aiohttp"


def is_hangup(error: BaseException | None) -> bool:
    # uvloop's TLS layer goes on writing to a socket that the other end has just closed.
    closed = isinstance(error, RuntimeError) and str(error).endswith("the handler is closed")
    return closed or isinstance(error, _HARMLESS)


def if_open(session: aiohttp.ClientSession) -> aiohttp.ClientSession:
    """Work that no caller can cancel may outlast its session, of which aiohttp would make a RuntimeError."""
    if session.closed:
        raise aiohttp.ClientConnectionError("this process is stopping")
    return session


def worth_logging(record: logging.LogRecord) -> bool:
    """A filter. The libraries log a hang-up as an error with a traceback, which only debugging needs."""
    error = record.exc_info[1] if record.exc_info else None
    cut_short = isinstance(error, Unavailable) and "during asyncio.run() shutdown" in str(record.msg)
    if record.name.startswith(_LIBRARIES) and (cut_short or is_hangup(error)):
        return logging.getLogger().isEnabledFor(logging.DEBUG)
    return True
