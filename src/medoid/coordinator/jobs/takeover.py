"""Which coordinators have stopped, before their leases show it.

A lease lasts 2 s, and starts anew if etcd's leader stopped with it. See journal/a-paused-coordinator.md.
"""

import asyncio
import random
from urllib.parse import urlsplit

from medoid.catalog import coordinators
from medoid.coordinator.context import Context
from medoid.errors import Unavailable
from medoid.net.loops import all_of, for_callers
from medoid.net.peers import PING_AFTER

_LOOK_EVERY = 0.05


async def has_stopped(context: Context, url: str) -> bool:
    """One that is silent may be busy, and must keep its jobs. But then the rest of its machine answers."""
    peers = context.peers
    if await peers.is_gone(url):
        return True
    if not await _is_silent(context, url):
        return False
    machines = {each.machine for each in await coordinators.list_all(context.etcd) if each.url == url}
    nodes = [node for node in context.members.workers.values() if node.url]
    if not (others := [n.url for n in nodes if n.machine not in machines and peers.answers(n.url)]):
        return False
    own = [node.url for node in nodes if node.machine in machines]
    beside = _is_silent(context, random.choice(own)) if own else _is_etcd_silent(context, url)
    # If another machine is silent too, this coordinator may be the one that is cut off.
    found = await all_of([beside, _is_silent(context, random.choice(others))])
    return found == [True, False] and not peers.answers(url)


async def _is_etcd_silent(context: Context, url: str) -> bool:
    """The member on that coordinator's host, if there is just one."""
    members = [each for each in context.etcd.urls if urlsplit(each).hostname == urlsplit(url).hostname]
    if len(members) != 1:
        return False
    try:
        await context.etcd.call_member(members[0], "maintenance/status", {}, PING_AFTER)
    except Unavailable:
        return True
    return False


async def _is_silent(context: Context, url: str) -> bool:
    peers = context.peers
    if peers.was_just_heard(url):
        return False
    probe = for_callers(peers.probe(url))
    while not probe.done() and peers.answers(url):
        await asyncio.wait([probe], timeout=_LOOK_EVERY)
    return not peers.answers(url)
