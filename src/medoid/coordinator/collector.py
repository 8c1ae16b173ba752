"""When Python looks for cycles of garbage.

Left alone it walks the whole heap several times in each job. With connections to 1,000 nodes one walk takes
a quarter of a second, for which every insert waits.
"""

import asyncio
import gc
import itertools

_YOUNG = 50_000  # new objects: more than a job on 1,000 partitions holds
_NEVER = 1 << 30
_YOUNG_EVERY = 20.0  # seconds; a closed connection is few objects, but holds large buffers
_WHOLE_AFTER = 15  # of those


async def collect_seldom() -> None:
    gc.freeze()  # the modules
    gc.set_threshold(_YOUNG, 1, _NEVER)
    for count in itertools.count(1):
        await asyncio.sleep(_YOUNG_EVERY)
        gc.collect(1 if count % _WHOLE_AFTER else 2)
