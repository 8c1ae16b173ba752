"""An import or export that the nodes carry out."""

import contextlib
import logging
import os
import re
from collections.abc import Callable

from medoid.api.locations import decoded
from medoid.api.transfers import TransferInfo
from medoid.client.transport import Transport, path_of
from medoid.errors import Cancelled, Error, from_status

_log = logging.getLogger(__name__)
_LOOK_EVERY = 1.0


class Transfer:
    """It goes on without this process."""

    def __init__(self, transport: Transport, info: TransferInfo) -> None:
        self._transport = transport
        self.id = info.transfer
        self.info = info
        """The state at the last look."""

    def __repr__(self) -> str:
        return f"<Transfer {self.id}: {self.info.state}>"

    def poll(self, wait: float = 0) -> TransferInfo:
        """The state now, or as soon as it ends within `wait` seconds."""
        path, query = path_of("transfers", self.id), {"wait": wait}
        self.info = self._transport.call("GET", path, TransferInfo, query=query, expect=wait + 2, stays=True)
        return self.info

    def cancel(self) -> TransferInfo:
        """Stop it. The same request resumes it."""
        self.info = self._transport.call("DELETE", path_of("transfers", self.id), TransferInfo)
        return self.info

    def wait(self, progress: Callable[[TransferInfo], object] | None = None) -> TransferInfo:
        """Its last state, or the error that ended it."""
        told = set[str]()
        while True:
            info = self.poll(_LOOK_EVERY)
            for note in (note for note in info.notes if note not in told):
                _log.log(logging.WARNING if told else logging.INFO, note)
                told.add(note)
            if progress and info.expected_rows:
                progress(info)
            if info.failure:
                raise from_status(info.failure.status, info.failure.error)
            if info.state == "cancelled":
                raise Cancelled(f"transfer {self.id} was cancelled")
            if info.state == "done":
                return info

    def attend(self, progress: Callable[[TransferInfo], object]) -> TransferInfo:
        """Like `wait`, but Ctrl-C stops it, as it would if this process did the work."""
        try:
            return self.wait(progress)
        except KeyboardInterrupt as interrupt:
            with contextlib.suppress(Error):
                self.cancel()
            self._explain(interrupt)
            raise
        except Error as error:
            self._explain(error)
            raise

    def _explain(self, failure: BaseException) -> None:
        if self.info.state == "running":
            failure.add_note(f"the nodes may still be at it: see `medoid transfers wait {self.id}`")
        elif self.info.state == "done":
            failure.add_note(f"the {self.info.kind} was already complete")
        elif self.info.state == "cancelled" and self.info.kind == "import" and not self.info.import_id:
            failure.add_note("this run had not begun to write")
        elif self.info.state == "cancelled":
            failure.add_note(f"the {self.info.kind} is unfinished: run it again to complete it")


def for_nodes(path: str) -> str:
    """The path as any machine would spell it. One that has no such spelling is left as it is."""
    if "://" in (path := decoded(path)) or not path:
        return path
    path = os.path.expanduser(path).removeprefix("./")
    # The name of the current folder is no pattern.
    return path if re.search(r"[*?[]", os.getcwd()) else os.path.join(os.getcwd(), path)
