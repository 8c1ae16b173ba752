"""Simulated time, and the processes whose threads take turns in it.

A thread is a *fiber*: a greenlet that runs until it waits. The clock then jumps to the next thing that is
due. So work takes no time, a busy machine changes nothing, and the order of all events follows from a seed.
"""

import _thread
import asyncio
import heapq
import itertools
import math
import random
import sys
import threading
import traceback

import greenlet

FIRST_PID = 1 << 23  # above any that Linux gives
_STEP = 1e-6  # seconds that each event takes, so that a busy loop cannot stop the clock
_running = {}  # by real thread


def running():
    """The scheduler of the simulation that the caller is part of, if any."""
    return _running.get(_thread.get_ident())


class Ended(BaseException):
    """Unwinds the fibers that are left when the simulation is over."""


class Stuck(BaseException):
    """The test has used up its simulated time, or waits for what can never happen."""


class Process:
    def __init__(self, scheduler, name):
        self.name, self.pid = name, FIRST_PID + len(scheduler.processes)
        self.port = 0
        """On which it serves, and by which the network's cuts know it."""
        self.exit_code = None
        self.is_paused = False
        self.cpu = 0.0
        self.fibers = {}
        self.signal_handlers = {}
        self.at_exit = {}
        """Its keys are what the operating system would do for it, such as closing its sockets."""
        self.exited = Waiters()
        self.view = None
        """What has `enter` and `leave` called around its turns. See `isolation`."""
        self._scheduler, self._missed = scheduler, []
        scheduler.processes[self.pid] = self

    @property
    def is_alive(self):
        return self.exit_code is None

    @property
    def is_awake(self):
        return self.exit_code is None and not self.is_paused

    def when_awake(self, action, *arguments):
        if self.is_awake:
            action(*arguments)
        elif self.is_alive:
            self._missed.append((action, *arguments))

    def resume(self):
        self.is_paused, missed, self._missed = False, self._missed, []
        for each in missed:
            self._scheduler.after(0, self.when_awake, *each)

    def exit(self, code):
        """None of its code runs again, not even a `finally`."""
        if self.is_alive:
            self.exit_code = code
            for action in list(self.at_exit):
                action()
            self.exited.wake()


class Fiber:
    def __init__(self, process, thread, glet):
        self.process, self.thread, self.glet = process, thread, glet
        self.turn = 0
        """Counts its waits, so that what would have ended an earlier one is ignored."""
        self.is_unwinding = False


class Waiters:
    """The fibers that wait for one thing."""

    __slots__ = ("_waiting",)

    def __init__(self):
        self._waiting = {}

    def wait_for(self, condition, timeout=None):
        """Returns whether `condition()` came true in time."""
        scheduler = running()
        deadline = math.inf if timeout is None else scheduler.now + timeout
        while not condition():
            if scheduler.now >= deadline:
                return False
            self._waiting[fiber := scheduler.fiber] = scheduler
            try:
                scheduler.wait_until(deadline)
            finally:
                self._waiting.pop(fiber, None)
        return True

    def wake(self):
        while self._waiting:
            self._waiting.pop(fiber := next(iter(self._waiting))).wake(fiber)


class Scheduler:
    """Within `with`, the caller is the first fiber of the process `test`."""

    def __init__(self, seed, seconds):
        self.now = 1000.0
        self.deadline = self.now + seconds
        self.random = random.Random(f"{seed} delays")
        self.processes = {}
        self.test = Process(self, "test")
        self.fiber = self._first = Fiber(self.test, threading.current_thread(), greenlet.getcurrent())
        self._seen_by = self.test
        self._events, self._order = [], itertools.count()
        self._hub = None
        self._is_over = False

    def __enter__(self):
        assert not running(), "one simulation at a time"
        _running[_thread.get_ident()] = self
        return self

    def __exit__(self, *_):
        if self._hub:
            self._hub.throw()
        del _running[_thread.get_ident()]

    @property
    def process(self):
        return self.fiber.process

    def after(self, seconds, action, *arguments):
        """The action belongs to no process, and must not wait."""
        heapq.heappush(self._events, (self.now + seconds, next(self._order), action, arguments))

    def spawn(self, process, work, thread):
        """It starts a moment later, and how much later decides many races."""

        def run():
            asyncio._set_running_loop(None)
            sys.set_asyncgen_hooks(None, None)
            try:
                work()
            except Ended:
                pass
            except Exception:
                traceback.print_exc()
            finally:
                del process.fibers[fiber]
                fiber.turn += 1

        thread._ident = id(thread)
        process.fibers[fiber := Fiber(process, thread, greenlet.greenlet(run))] = None
        self.after(self.random.uniform(20e-6, 400e-6), self._resume, fiber, 0)

    def sleep(self, seconds):
        self.wait_until(self.now + seconds)

    def pause_if_others_are_due(self):
        self.now += _STEP
        if self._events and self._events[0][0] <= self.now:
            self.wait_until(self.now)

    def wait_until(self, moment):
        """Or until `wake`."""
        fiber = self.fiber
        if moment < math.inf:
            heapq.heappush(self._events, (moment, next(self._order), self._resume, (fiber, fiber.turn)))
        if not self._hub:
            self._hub = greenlet.greenlet(self._run_events, self._first.glet)
        loop, hooks = asyncio._get_running_loop(), sys.get_asyncgen_hooks()  # Python keeps them by thread
        try:
            self._hub.switch()
        finally:
            self._give_turn_to(fiber)  # an error in the hub arrives here too
            fiber.turn += 1
            asyncio._set_running_loop(loop)
            sys.set_asyncgen_hooks(*hooks)
        if fiber.is_unwinding:
            fiber.is_unwinding = False
            raise Ended

    def wake(self, fiber):
        self.after(0, self._resume, fiber, fiber.turn)

    def fail_the_test(self, error):
        """From any fiber, whose own code might swallow the error."""
        if greenlet.getcurrent() in (self._first.glet, self._hub):
            raise error
        self._first.glet.throw(error)
        raise Ended

    def unwind(self):
        """End every other fiber, those of dead processes too, or their memory could never be freed."""

        def left():
            return [fiber for process in self.processes.values() for fiber in process.fibers]

        for process in self.processes.values():
            if process is not self.test:
                process.exit(-9)
        self._is_over, self.deadline = True, math.inf
        for _ in range(10):
            for fiber in (fibers := left()):
                if fiber.glet:
                    fiber.is_unwinding = True
                    self.wake(fiber)
                else:
                    del fiber.process.fibers[fiber]
                    fiber.turn += 1
            if fibers:
                self.sleep(15)

    def _run_events(self):
        events = self._events
        while events and self.now < self.deadline:
            moment, _, action, arguments = heapq.heappop(events)
            self.now = max(moment, self.now + _STEP)
            action(*arguments)
        self.deadline += 600  # for tearing down
        raise Stuck("the test has used up its simulated time" if events else "every thread waits for ever")

    def _resume(self, fiber, turn):
        if fiber.turn != turn:
            return
        if not (fiber.process.is_awake or self._is_over):
            return fiber.process.when_awake(self._resume, fiber, turn)
        if not fiber.glet:
            fiber.glet.parent = self._hub
        self._give_turn_to(fiber)
        fiber.process.cpu += 10 * _STEP
        fiber.glet.switch()

    def _give_turn_to(self, fiber):
        self.fiber = fiber
        self.look_from(fiber.process)

    def look_from(self, process):
        if process is not self._seen_by:
            self._seen_by.view.leave()
            process.view.enter()
            self._seen_by = process
