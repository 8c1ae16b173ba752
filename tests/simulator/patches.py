"""Puts the simulator's stand-ins in the place of the real things, and takes them out again."""

import contextlib
import functools
import sys

from tests.simulator.scheduler import running

_ABSENT = object()
# Their globals are searched for what `from time import monotonic` and the like have bound.
_SEARCHED = ("medoid.", "tests.", "aiohttp.connector", "threading", "queue", "random")


class Patches(contextlib.ExitStack):
    def __init__(self):
        super().__init__()
        self._globals = {}
        for module_name, module in list(sys.modules.items()):
            if module_name.startswith(_SEARCHED) and not module_name.startswith("tests.simulator"):
                for name, value in vars(module).items():
                    self._globals.setdefault(id(value), []).append((module, name, value))

    def value(self, owner, name, value):
        if (real := vars(owner).get(name, _ABSENT)) is _ABSENT:
            self.callback(delattr, owner, name)
        else:
            self.callback(setattr, owner, name, real)
        setattr(owner, name, value)

    def function(self, owner, name, stand_in):
        """Under all of its names. A real thread still gets the real one, as does whoever keeps it."""
        real = getattr(owner, name)

        @functools.wraps(real)
        def either(*arguments, **named):
            return (stand_in if running() else real)(*arguments, **named)

        self.value(owner, name, either)
        for module, alias, _ in self._globals.get(id(real), ()):
            self.value(module, alias, either)
        return real

    def globals_of_type(self, kind):
        """The product's own: each with its module and name."""
        found = (each for same in self._globals.values() if type(same[0][2]) is kind for each in same)
        return [each for each in found if each[0].__name__.startswith("medoid.")]
