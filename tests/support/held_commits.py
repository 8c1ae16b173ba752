"""Commits that reach the catalog late."""

import asyncio
import base64


class HeldCommits:
    """Holds back a coordinator's transactions that write under a prefix, and remembers them."""

    def __init__(self, data, prefix):
        self.reached, self.release, self.held = asyncio.Event(), asyncio.Event(), []
        self.send = data.context.etcd.txn

        async def txn(when, then, otherwise=()):
            keys = [base64.b64decode(op["request_put"]["key"]).decode() for op in then if "request_put" in op]
            if any(key.startswith(f"/medoid/{prefix}") for key in keys):
                self.held.append((when, then))
                self.reached.set()
                await self.release.wait()
            return await self.send(when, then, otherwise)

        data.context.etcd.txn = txn
