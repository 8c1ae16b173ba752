"""The native loops' threads."""

from pathlib import Path

from medoid.kernels._native import _loops


def test_no_thread_is_detached_after_its_start():
    """glibc may then read the thread's stack once that is unmapped, which is too rare a crash to wait for."""
    module = Path(_loops.__file__).read_bytes()
    assert b"pthread_create" in module
    assert b"pthread_detach" not in module and b"thread6detach" not in module
