"""Keeps copies of the requests by which this process's clients change things, to deliver them later."""

import contextlib
import re
from unittest import mock

import urllib3

_SEND = urllib3.PoolManager.urlopen


@contextlib.contextmanager
def intercepting(decide):
    """Calls `decide(method, url, deliver)` for each. If that returns True, the request is held back.

    Its sender then finds the connection broken, and may try again. `deliver()` sends the very same bytes.
    """

    def send(pool, method, url, **options):
        if method != "GET" and decide(method, url, lambda: _SEND(pool, method, url, **options)):
            raise urllib3.exceptions.ProtocolError("held back")
        return _SEND(pool, method, url, **options)

    with mock.patch.object(urllib3.PoolManager, "urlopen", send):
        yield


class Post:
    def __init__(self):
        self._kept = []

    def copying(self):
        """Requests go through, as if a second coordinator had answered while the first slept."""
        return intercepting(lambda _, url, deliver: self._keeps(url, deliver) and False)

    def holding(self):
        """No request goes through, so its sender gives up without knowing the outcome."""
        return intercepting(lambda _, url, deliver: self._keeps(url, deliver))

    def _keeps(self, url, deliver):
        """Not a read of rows, which may be an earlier test's."""
        if is_change := not re.search("/snapshots/[^/]+/rows", url):
            self._kept.append(deliver)
        return is_change

    def deliver(self):
        """Everything that was kept, twice. Returns the replies."""
        assert self._kept
        replies = [deliver() for deliver in self._kept * 2]
        assert all(reply.status < 500 for reply in replies), [reply.data for reply in replies]
        return replies
