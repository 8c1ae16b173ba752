"""Which coordinators have stopped, before their leases show it.

A lease lasts 2 s, and starts anew if etcd's leader stopped with it. See journal/a-paused-coordinator.md.
"""

import asyncio
import random

from medoid.catalog import coordinators
from medoid.coordinator.context import Context
from medoid.net.loops import all_of, for_callers

_LOOK_EVERY = 0.05


async def has_stopped(context: Context, url: str) -> bool:
    """A coordinator that is only silent may be busy, and must keep its jobs. But then its nodes answer."""
    peers = context.peers
    if await peers.is_gone(url):
        return True
    if not await _is_silent(context, url):
        return False
    machines = {each.machine for each in await coordinators.list_all(context.etcd) if each.url == url}
    nodes = [node for node in context.members.workers.values() if node.url]
    own = [node.url for node in nodes if node.machine in machines]
    others = [node.url for node in nodes if node.machine not in machines and peers.answers(node.url)]
    if not (own and others):
        return False
    # If another machine is silent too, this coordinator may be the one that is cut off.
    asked = (_is_silent(context, random.choice(each)) for each in (own, others))
    return await all_of(asked) == [True, False] and not peers.answers(url)


async def _is_silent(context: Context, url: str) -> bool:
    peers = context.peers
    if peers.was_just_heard(url):
        return False
    probe = for_callers(peers.probe(url))
    while not probe.done() and peers.answers(url):
        await asyncio.wait([probe], timeout=_LOOK_EVERY)
    return not peers.answers(url)
