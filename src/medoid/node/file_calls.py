"""Moved to `medoid.protocol.files`."""

from medoid.protocol.files import *  # noqa: F403
