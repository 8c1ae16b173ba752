"""Fork processes from a parent that has done their imports, so that they share its memory."""

import contextlib
import gc
import logging
import os
import signal
import time
from collections.abc import Callable, Sequence

from medoid.errors import Error, Unavailable
from medoid.net.children import die_with

log = logging.getLogger(__name__)
Work = Callable[[], None]

_STOPS = {signal.SIGTERM, signal.SIGINT}
_LOOK_EVERY = 0.5


def fork(work: Work) -> int:
    gc.freeze()  # or a child's collector would write to, and so copy, every page of the parent's objects
    if pid := os.fork():
        return pid
    code = Error.exit_code
    try:
        work()
        code = 0
    except Error as error:
        log.error("%s", error)
        code = error.exit_code
    except OSError as error:  # such as a read-only disk
        log.error("%s", error)
        code = Unavailable.exit_code
    except Exception as error:
        log.exception("%r", error)
    finally:
        os._exit(code)


def reap_all() -> None:
    """Outlive the children: in a container no one else may clear away the dead."""
    with contextlib.suppress(ChildProcessError):
        while True:
            os.wait()


def supervise(works: Sequence[Work]) -> None:
    """Keep a child running for each piece of work, until SIGTERM or SIGINT. They end with this process."""
    parent = os.getpid()
    stops: list[int] = []
    for number in _STOPS:
        signal.signal(number, lambda number, _: stops.append(number))

    def start(work: Work) -> int:
        def child() -> None:
            die_with(parent)
            for number in _STOPS:
                signal.signal(number, signal.SIG_DFL)
            if not stops:
                work()

        return fork(child)

    children = {start(work): work for work in works}
    while not stops:
        time.sleep(_LOOK_EVERY)
        for pid in list(children):
            ended, status = os.waitpid(pid, os.WNOHANG)
            if ended:
                log.warning(
                    "process %d ended with code %d: restarting it", pid, os.waitstatus_to_exitcode(status)
                )
                work = children.pop(pid)
                children[start(work)] = work
    for pid in children:
        os.kill(pid, signal.SIGTERM)
        os.kill(pid, signal.SIGCONT)
    reap_all()
