"""The hot loops, compiled once for each instruction set. All of them give the same bytes."""

import os
from types import ModuleType

from medoid.errors import BadRequest
from medoid.kernels._native import _loops
from medoid.kernels.stopping import end_if_stopped

KERNELS = (*_loops.supported(), "numpy")
"""What this machine can run, fastest first."""


def kernel() -> str:
    """The name of the kernel in use: MEDOID_KERNEL, or else the fastest."""
    name = os.environ.get("MEDOID_KERNEL") or KERNELS[0]
    if name not in KERNELS:
        raise BadRequest(f"MEDOID_KERNEL is {name!r}, but this machine runs only {', '.join(KERNELS)}")
    return name


def loops(reference: ModuleType) -> ModuleType:
    """The loops of the kernel in use. `reference` has the same functions in NumPy."""
    end_if_stopped()
    name = kernel()
    _loops.use_amx(name == "amx")
    return reference if name == "numpy" else getattr(_loops, "vnni" if name == "amx" else name)
