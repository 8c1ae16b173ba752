"""How a coordinator's process manages its memory."""

import ctypes

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_LARGEST_REUSED = 32 << 20  # glibc's limit; a part of an import has about half
_MOST_SPARE = 256 << 20


def keep_freed_pages() -> None:
    """For the next request's body. The first touch of a page costs about as much as encrypting it."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, _LARGEST_REUSED)
        mallopt(_M_TRIM_THRESHOLD, _MOST_SPARE)
