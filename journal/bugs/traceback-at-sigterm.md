# A process that was told to stop could log a traceback

- **Found by** a model's recorded history under faults, once in 76 faults. It has no script.
- **Showed** as `InvalidStateError` from aiohttp's `_handler_waiter.set_result`, in a coordinator's log at SIGTERM. Nothing was lost.
- **Cause.** aiohttp 3.14.5 waits for each request on a future, which its time-out cancels. A request that ends in the next turn of the loop sets that future all the same.
- **Fix.** `net/server.py` no longer uses aiohttp's shutdown. It waits the same 0.2 s on the connections' tasks, and then cancels them.
- **Test.** `tests/net/test_shutdown.py` ends one request in each turn of the loop, and showed the same traceback without the fix.
- **Cost.** None.
