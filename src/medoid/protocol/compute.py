"""Compute-only nodes: how they join, and how a purge reaches the rows that they have fetched."""

from medoid.net.wire import Rpc
from medoid.protocol.nodes import NodeInfo

FORGOTTEN_AFTER = 60.0
"""Seconds of silence after which one is no longer a member. If it runs, it has emptied its cache by then."""
MOST_CACHED = 4_096  # ranges of files on one node. Each is a mapping of its own


class ComputeInfo(NodeInfo, frozen=True, kw_only=True):
    process: str
    """What it answers to WHO. Its cache lasts only as long as this process."""
    cache: int
    """The most bytes of fetched rows that it keeps."""


JOIN_COMPUTE = Rpc("compute.join", ComputeInfo, type(None), is_rare=True)
IS_MEMBER = Rpc("compute.is-member", ComputeInfo, bool, is_rare=True)
EVICT = Rpc("compute.evict", list[str], dict[str, int])
"""Drop the rows of these files. The reply has the bytes that it keeps of each file that it has or awaits."""
