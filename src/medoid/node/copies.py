"""Moved to `medoid.protocol.copies`."""

from medoid.protocol.copies import *  # noqa: F403
