"""How a coordinator's process manages its memory."""

import asyncio
import ctypes
import gc
import itertools

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_LARGEST_REUSED = 32 << 20  # glibc's limit; a part of an import has about half
_MOST_SPARE = 256 << 20
_YOUNG = 50_000  # new objects: more than a job on 1,000 partitions holds
_NEVER = 1 << 30
_YOUNG_EVERY = 20.0  # seconds; a closed connection is few objects, but holds large buffers
_WHOLE_AFTER = 15  # of those


def keep_freed_pages() -> None:
    """For the next request's body. The first touch of a page costs about as much as encrypting it."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, _LARGEST_REUSED)
        mallopt(_M_TRIM_THRESHOLD, _MOST_SPARE)


async def collect_seldom() -> None:
    """With connections to 1,000 nodes, one walk of the whole heap stops every insert for 0.25 s or more."""
    gc.freeze()  # the modules
    gc.set_threshold(_YOUNG, 1, _NEVER)
    for count in itertools.count(1):
        await asyncio.sleep(_YOUNG_EVERY)
        gc.collect(1 if count % _WHOLE_AFTER else 2)
