"""Frees what a real process would take with it. Or a worker would grow with every test."""

import os
import weakref

from aiohttp import web_app

from medoid.node.box import board
from medoid.node.tasks.cache import Cache
from medoid.storage import disk


def install(patches):
    kept, taken = set(), set()

    def open_file(*arguments):
        kept.add(descriptor := os.open(*arguments))
        return descriptor

    def close(descriptor):
        if descriptor not in taken:  # a finalizer may come later
            kept.discard(descriptor)
            os.close(descriptor)

    @patches.callback
    def close_the_rest():
        taken.update(kept)
        for descriptor in taken:
            os.close(descriptor)

    @patches.callback
    def forget_caches():
        """Each is reached from the finalizers of its own tables, so it would never be freed."""
        for finalizer, waiting in list(weakref.finalize._registry.items()):
            if isinstance(getattr(waiting.func, "__self__", None), Cache):
                finalizer.detach()

    patches.callback(web_app._cached_build_middleware.cache_clear)  # it holds every server
    for module in (board, disk):
        patches.value(module, "os", _Changed(os, open=open_file, close=close))


class _Changed:
    def __init__(self, module, **changes):
        vars(self).update(changes, _module=module)

    def __getattr__(self, name):
        return getattr(self._module, name)
