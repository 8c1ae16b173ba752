"""Python's clocks, threads and locks, as fibers of the scheduler."""

import _thread
import queue
import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor

from medoid.pool import Pool
from tests.simulator.scheduler import Waiters, running

_EPOCH = 1_800_000_000  # so that a history does not depend on the day


class Lock:
    """It goes on working after the simulation, since a module that is first imported there may keep one."""

    def __init__(self):
        self._real, self._waiters = _thread.allocate_lock(), Waiters()
        self.locked, self._at_fork_reinit = self._real.locked, self._real._at_fork_reinit

    def acquire(self, blocking=True, timeout=-1):
        if (is_taken := self._real.acquire(False)) or not blocking:
            return is_taken
        if not running():
            return self._real.acquire(True, timeout)
        return self._waiters.wait_for(lambda: self._real.acquire(False), None if timeout < 0 else timeout)

    def release(self, *_):
        self._real.release()
        self._waiters.wake()

    __enter__, __exit__ = acquire, release


def install(patches, scheduler):
    patches.function(time, "sleep", scheduler.sleep)
    patches.function(time, "monotonic", lambda: scheduler.now)
    patches.function(time, "time", lambda: _EPOCH + scheduler.now)
    patches.function(time, "time_ns", lambda: int(1e9 * time.time()))
    for name in ("process_time", "thread_time"):
        patches.function(time, name, lambda: scheduler.process.cpu)

    patches.value(threading, "Lock", Lock)
    patches.value(threading, "_allocate_lock", Lock)
    patches.value(threading, "_CRLock", None)  # which leaves the RLock that is written in Python
    patches.value(queue, "SimpleQueue", queue._PySimpleQueue)
    patches.function(threading, "current_thread", lambda: scheduler.fiber.thread)
    patches.function(threading, "get_ident", lambda: threading.current_thread().ident)
    patches.function(threading.Thread, "start", _start)
    for module, name, lock in patches.globals_of_type(_thread.LockType):
        patches.value(module, name, lock if lock.locked() else Lock())
    _install_pools(patches, scheduler)


def _start(thread):
    def run():
        try:
            thread.run()
        finally:
            ended.set()

    scheduler, ended = running(), threading.Event()
    thread.join, thread.is_alive = ended.wait, lambda: not ended.is_set()
    scheduler.spawn(scheduler.process, run, thread)


def _install_pools(patches, scheduler):
    """Each process gets its own threads, even of an executor that is a module's global."""
    pools = weakref.WeakKeyDictionary()

    def pool_of(executor):
        by_process = pools.setdefault(executor, {})
        if scheduler.process not in by_process:
            by_process[scheduler.process] = Pool(executor._max_workers)
        return by_process[scheduler.process]

    def submit(executor, work, /, *arguments, **named):
        def run():
            if executor._initializer:
                executor._initializer(*executor._initargs)
            return work(*arguments, **named)

        return pool_of(executor).submit(run)

    def shutdown(executor, *arguments, **named):
        pool_of(executor).shutdown(*arguments, **named)

    patches.function(ThreadPoolExecutor, "submit", submit)
    patches.function(ThreadPoolExecutor, "shutdown", shutdown)
