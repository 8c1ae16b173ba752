"""What each simulated process has to itself, though they all share one interpreter.

That is its arguments, its environment, its standard streams, its logging and its limit on a file's size. And
an attribute that it patches stays in that process, so a test's patches do not reach the servers.
"""

import contextlib
import logging
import os
import resource
import sys
import types
from unittest import mock

import click.globals
import pytest
from _pytest.compat import NOTSET

_FILE_LIMITS = resource.getrlimit(resource.RLIMIT_FSIZE)
_OWN = (
    (sys, "argv"),
    (os, "environ"),
    (sys, "stdout"),
    (sys, "stderr"),
    (logging.root, "handlers"),
    (logging.root, "level"),
    (click.globals, "_local"),
)


def install(patches, scheduler):
    def enter_mock(patcher):
        new = real_enter(patcher)
        real = patcher.temp_original if patcher.is_local else NOTSET
        scheduler.process.view.note(patcher, patcher.target, patcher.attribute, real)
        return new

    def set_attribute(monkey, *arguments, **named):
        real_set(monkey, *arguments, **named)
        scheduler.process.view.note(monkey, *monkey._setattr[-1])

    def undo(real, patcher, *error):
        scheduler.process.view.forget(patcher)
        return real(patcher, *error)

    scheduler.test.view = View()
    real_enter = patches.function(mock._patch, "__enter__", enter_mock)
    real_exit = patches.function(mock._patch, "__exit__", lambda *arguments: undo(real_exit, *arguments))
    real_set = patches.function(pytest.MonkeyPatch, "setattr", set_attribute)
    real_undo = patches.function(pytest.MonkeyPatch, "undo", lambda monkey: undo(real_undo, monkey))
    # A logger remembers the answer, which here depends on who asks.
    patches.function(logging.Logger, "isEnabledFor", lambda it, level: level >= it.getEffectiveLevel())
    patches.function(logging, "captureWarnings", lambda _: None)
    patches.value(logging, "raiseExceptions", logging.raiseExceptions)


class View:
    def __init__(self, argv=None, environ=None, stdout=None, stderr=None):
        self.largest_file = resource.RLIM_INFINITY
        self._values = [argv, environ, stdout, stderr, [], logging.WARNING, types.SimpleNamespace()]
        self._patched = []  # who patched, the owner, the name, and what that had before
        self._hidden = []
        self._is_shared = False

    def note(self, patcher, owner, name, real):
        if name in getattr(owner, "__dict__", ()) and not self._is_shared:
            self._patched.append((patcher, owner, name, real))

    def forget(self, patcher):
        self._patched = [each for each in self._patched if each[0] is not patcher]

    @contextlib.contextmanager
    def shared(self):
        self._is_shared = True
        try:
            yield
        finally:
            self._is_shared = False

    def enter(self):
        for (owner, name), value in zip(_OWN, self._values, strict=True):
            setattr(owner, name, value)
        while self._hidden:
            _set(*self._hidden.pop())
        if self.largest_file != resource.RLIM_INFINITY:
            resource.setrlimit(resource.RLIMIT_FSIZE, (self.largest_file, _FILE_LIMITS[1]))

    def leave(self):
        if self.largest_file != resource.RLIM_INFINITY:
            resource.setrlimit(resource.RLIMIT_FSIZE, _FILE_LIMITS)
        for _, owner, name, real in reversed(self._patched):
            self._hidden.append((owner, name, vars(owner).get(name, NOTSET)))
            _set(owner, name, real)
        self._values = [getattr(owner, name) for owner, name in _OWN]


def _set(owner, name, value):
    if value is NOTSET:
        delattr(owner, name)
    else:
        setattr(owner, name, value)
