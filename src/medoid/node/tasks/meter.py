"""Shares out a process's CPU time among the tasks that it runs at once."""

import contextlib
import time
from collections.abc import Iterator
from dataclasses import dataclass

_IDLE = 1e-6  # a task that pulls or waits is charged only while no other computes


@dataclass(eq=False)
class Account:
    seconds: float = 0.0
    weight: float = _IDLE


class Meter:
    """A task's native threads come and go, so only the process's clock sees them all."""

    def __init__(self) -> None:
        self._open: set[Account] = set()
        self._read = time.process_time()

    @contextlib.contextmanager
    def account(self) -> Iterator[Account]:
        self._settle()
        self._open.add(account := Account())
        try:
            yield account
        finally:
            self._settle()
            self._open.remove(account)

    def computes(self, account: Account, threads: int) -> None:
        self._settle()
        account.weight = threads

    def seconds(self, account: Account) -> float:
        self._settle()
        return account.seconds

    def _settle(self) -> None:
        before, self._read = self._read, time.process_time()
        weight = sum(account.weight for account in self._open)
        for account in self._open:
            account.seconds += (self._read - before) * account.weight / weight
