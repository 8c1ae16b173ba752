"""The figures of a finished "select" or "score" job: the report of its last task."""

import msgspec

# The columns of the result table, best pick first. Requested attributes follow them.
RESULT_COLUMNS = ("$id", "$gain", "$represents")


class MapPoints(msgspec.Struct, frozen=True, kw_only=True):
    """A uniform sample of the points and the first picks, in two dimensions."""

    sample: list[tuple[float, float]] = []
    picks: list[tuple[float, float]] = []


class Summary(msgspec.Struct, frozen=True, kw_only=True):
    points: int
    """Rows that passed the filter and were not excluded."""
    excluded: int = 0
    """Rows of the snapshot that the list "exclude" names, whatever the filter says."""
    value: float
    given_value: float = 0.0
    rounds: int
    certified_share: float
    """A proven lower bound on value / optimum."""
    random_value_estimate: float
    """What a random subset of the same size would score, estimated from a sample."""
    finalist: str = "root"
    map: MapPoints = MapPoints()
