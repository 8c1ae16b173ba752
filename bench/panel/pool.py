"""Runs calls side by side, each in a fresh process, within a number of cores and a budget of memory."""

import os
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ProcessPoolExecutor, wait
from dataclasses import dataclass
from multiprocessing import get_context


@dataclass(frozen=True)
class Call:
    function: Callable[..., dict]
    arguments: tuple
    label: dict
    """What the call's line of output starts with."""
    cores: int
    memory: float


def run_all(calls: list[Call], cores: int, memory: float) -> Iterator[dict]:
    """A line for each call, as it ends. Earlier calls start first, and one that is too large runs alone."""
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # idle BLAS threads spin, which would count as CPU time
    waiting = list(calls)
    running: dict[Future, tuple[Call, ProcessPoolExecutor]] = {}
    while waiting or running:
        for call in list(waiting):
            together = [call, *(other for other, _ in running.values())]
            fits = sum(c.cores for c in together) <= cores and sum(c.memory for c in together) <= memory
            if fits or not running:
                process = ProcessPoolExecutor(1, get_context("spawn"))
                running[process.submit(call.function, *call.arguments)] = call, process
                waiting.remove(call)
        for future in wait(running, return_when=FIRST_COMPLETED).done:
            call, process = running.pop(future)
            process.shutdown()
            error = future.exception()
            yield call.label | ({"error": f"{type(error).__name__}: {error}"} if error else future.result())
