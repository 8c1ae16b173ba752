"""Ending work that nobody waits for. A thread cannot be stopped, so each call of a kernel asks first."""

import threading
from contextvars import ContextVar

from medoid.errors import Unavailable

STOP: ContextVar[threading.Event | None] = ContextVar("stop", default=None)


def end_if_stopped() -> None:
    if (stop := STOP.get()) and stop.is_set():
        raise Unavailable("the task was stopped, since nobody waited for it")
