# A node logged "Task exception was never retrieved"

- **Found by** a fault run, once. Its traceback was not kept, so the place is not known, and the whole kind was fixed.
- **Causes** that reading found. `SingleFlight` cancels its work when the last caller leaves, and `asyncio.shield` then no longer reads the outcome. Work that fails on its way
  out left an exception for the garbage collector to log. Every task and every shared table goes through it, so it is the likeliest place. A task's pulls could do the same,
  when they had been left running between two tries. Pings, examinations, lines, groups and the watch on a reading process had nobody to read a failure at all.
- **Fix.** `net/loops.py` has two ways to start work. With `for_callers`, a failure goes to those who wait, and is dropped if they have all left. With `in_background`, it is logged at once,
  with a traceback only if it is a fault of the program. They replace four separate remedies, and the linter refuses a bare `create_task` or `ensure_future` in the rest of node/ and net/.
- **Test.** The last two of `tests/net/test_background.py`. Both gave that very message before.
- **Cost.** One or two callbacks for each such task. This was not measured.
- **Wrong guess.** Several pulls that fail at once looked like a cause, since only the first is raised. But closing the inbox cancels the others, and that marks even a finished task as read.
