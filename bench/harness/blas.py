"""FAISS with its best BLAS kernel: `from bench.harness.blas import faiss`.

Its wheel holds an old OpenBLAS, which takes a newer CPU for a Pentium 4. The kernel is chosen as the library
loads, so nothing may import FAISS before this module does.
"""

import importlib
import os

from numpy._core._multiarray_umath import __cpu_features__ as cpu_features
from threadpoolctl import threadpool_info

if cpu_features["AVX2"]:
    os.environ["OPENBLAS_CORETYPE"] = "SkylakeX" if cpu_features["AVX512_SKX"] else "Haswell"
faiss = importlib.import_module("faiss")


def kernels() -> str:
    libraries = (library for library in threadpool_info() if library["internal_api"] == "openblas")
    return ", ".join(f"OpenBLAS {library['version']} {library['architecture']}" for library in libraries)
