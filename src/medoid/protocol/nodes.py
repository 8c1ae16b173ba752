"""How a node introduces itself."""

import msgspec

from medoid.net.wire import Rpc


class NodeInfo(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    machine: str
    """The unit of failure: copies go on different machines."""
    box: str
    """The unit of cores and memory. It differs from `machine` only where one box plays several machines."""
    cores: int
    url: str
    algorithm: int
    draining: bool = False
    """Set by an operator: the node gets no new files, and its copies move away."""


JOIN = Rpc("join", NodeInfo, type(None))
