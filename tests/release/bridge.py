"""Use another interpreter's `medoid` package as if it were imported here.

Plain values, arrays and tables are copied. Whatever belongs to medoid stays there, behind a `Remote`.
Run as a script, this file is that other side.
"""

import contextlib
import io
import itertools
import pickle
import sys
import threading
import traceback
from multiprocessing.connection import Client, Listener

import medoid


class Remote:
    def __init__(self, ask, handle):
        self._ask, self._handle = ask, handle

    def __getattr__(self, name):
        return self._ask(self._handle, "__getattribute__", (name,), {})

    def __call__(self, *args, **options):
        return self._ask(self._handle, "__call__", args, options)


def connect(address):
    """The other side's `medoid`. Each thread gets a connection of its own."""
    own = threading.local()

    def ask(*request):
        own.line = getattr(own, "line", None) or Client(address)
        own.line.send(request)
        reader = pickle.Unpickler(io.BytesIO(own.line.recv_bytes()))
        reader.persistent_load = lambda handle: Remote(ask, handle)
        value, error = reader.load()
        if error:
            raise (AttributeError if error == "attribute" else getattr(medoid, error, RuntimeError))(value)
        return value

    return Remote(ask, 0)


class _Writer(pickle.Pickler):
    held = {0: medoid}  # noqa: RUF012
    handles = itertools.count(1)

    def persistent_id(self, value):
        if str(getattr(value, "__module__", "")).startswith("medoid."):
            self.held[handle := next(self.handles)] = value
            return handle
        return None


def _answer(line):
    with contextlib.suppress(EOFError):
        while True:
            handle, action, args, options = line.recv()
            target = _Writer.held[handle]
            try:
                outcome = (target(*args, **options) if action == "__call__" else getattr(target, *args)), None
            except medoid.Error as error:
                outcome = str(error), next(c.__name__ for c in type(error).mro() if c.__name__ in dir(medoid))
            except Exception as error:
                is_absent = isinstance(error, AttributeError) and action != "__call__"
                outcome = traceback.format_exc(), "attribute" if is_absent else "fault"
            _Writer(reply := io.BytesIO()).dump(outcome)
            line.send_bytes(reply.getvalue())


if __name__ == "__main__":
    with Listener(sys.argv[1], backlog=64) as listener:
        print("ready", flush=True)
        while True:
            threading.Thread(target=_answer, args=(listener.accept(),), daemon=True).start()
