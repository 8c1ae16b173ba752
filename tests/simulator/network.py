"""Connections in memory, which behave as TCP's do: in order, with a window, and held up by a cut."""

import errno
from collections import deque

from tests.simulator.scheduler import Waiters

PORTS = range(2000, 10_000)  # below those of real local clusters
WINDOW = 2 << 20  # bytes that may be unread before a sender must wait
_LATENCY = 50e-6, 400e-6  # seconds


class Network:
    def __init__(self, scheduler, history):
        self._scheduler, self._history = scheduler, history
        self._listeners = {}
        self._cuts, self._held = [], []

    def cut(self, ports, others=None):
        """Between the processes on those ports and those on the others, or else everyone else."""
        self._cuts.append((set(ports), others and set(others)))

    def heal(self):
        self._cuts, held, self._held = [], self._held, []
        for each in held:
            self._arrive(*each)

    def is_cut(self, one, other):
        return any(
            here in inside and (there in outside if outside else there not in inside)
            for inside, outside in self._cuts
            for here, there in ((one, other), (other, one))
        )

    def carry(self, source, target, action, *arguments, not_before=0.0):
        """Do the action when a packet has come from one port to the other. Returns when that is due."""
        scheduler = self._scheduler
        due = max(scheduler.now + scheduler.random.uniform(*_LATENCY), not_before + 1e-9)
        scheduler.after(due - scheduler.now, self._arrive, source, target, action, arguments)
        return due

    def _arrive(self, source, target, action, arguments):
        if self._cuts and self.is_cut(source, target):
            self._held.append((source, target, action, arguments))
        else:
            self._history.note(source, target)
            action(*arguments)

    def is_free(self, port):
        return port not in self._listeners

    def listen(self, port):
        """On any free port, if it is 0."""
        port = port or next(filter(self.is_free, reversed(PORTS)))
        if not self.is_free(port):
            raise OSError(errno.EADDRINUSE, "Address already in use")
        self._listeners[port] = Listener(self._scheduler.process, port, lambda: self._listeners.pop(port))
        return self._listeners[port]

    def connect(self, port, answer):
        """`answer` gets this end of the connection, or None if nothing listens there."""
        caller = self._scheduler.process

        def arrive():
            own = None
            if caller.is_alive and (listener := self._listeners.get(port)):
                own, its = End(self, caller, caller.port), End(self, listener.process, port)
                own.other, its.other = its, own
                listener.take(its)
            self.carry(port, caller.port, answer, own)

        if caller.is_alive:
            self.carry(caller.port, port, arrive)
        else:
            self._scheduler.after(0, answer, None)


def refusal():
    return ConnectionRefusedError(errno.ECONNREFUSED, "Connection refused")


class Listener:
    def __init__(self, process, port, release):
        self.process, self.port, self._release = process, port, release
        self.backlog, self.called, self._accept = [], Waiters(), None
        process.at_exit[self.close] = None

    def accept_with(self, accept):
        self._accept = accept
        while self.backlog:
            accept(self.backlog.pop(0))

    def take(self, end):
        (self._accept or self.backlog.append)(end)
        self.called.wake()

    def close(self):
        if self.process.at_exit.pop(self.close, True) is None:
            self._release()
            for end in self.backlog:
                end.close()


class End:
    """One end of a connection."""

    def __init__(self, network, process, port):
        self._network, self._process, self.port = network, process, port
        self.other = None
        self.inbox = deque()
        self.is_closed = self.has_ended = False
        """By this end, and by the other."""
        self.changed = lambda: None
        """Called when bytes, room or the end have come."""
        self._unread = 0
        self._last_due = 0.0
        process.at_exit[self.close] = None

    @property
    def is_full(self):
        return self.other._unread > WINDOW and not self.has_ended

    def send(self, data):
        if not self.is_closed:
            self.other._unread += len(data)
            self._carry(self.other._receive, data)

    def read(self, most=None):
        data = self.inbox.popleft()
        if most is not None and len(data) > most:
            self.inbox.appendleft(memoryview(data)[most:])
            data = data[:most]
        self._unread -= len(data)
        if self._unread <= WINDOW < self._unread + len(data):
            self._carry(lambda: self.other.changed())
        return data

    def close(self):
        if not self.is_closed:
            self.is_closed = True
            self.inbox.clear()
            del self._process.at_exit[self.close]
            self._carry(self.other._end)

    def _carry(self, *action):
        self._last_due = self._network.carry(self.port, self.other.port, *action, not_before=self._last_due)

    def _receive(self, data):
        if not self.is_closed:
            self.inbox.append(data)
            self.changed()

    def _end(self):
        self.has_ended = True
        self.changed()
