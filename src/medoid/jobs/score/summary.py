"""The figures of a finished "select" or "score" job: the report of its last task."""

import msgspec

# The columns of the result table, best pick first. Requested attributes follow them.
RESULT_COLUMNS = ("$id", "$gain", "$represents")


class MapPoints(msgspec.Struct, frozen=True, kw_only=True):
    """A uniform sample of the points and the first picks, in two dimensions."""

    sample: list[tuple[float, float]] = []
    picks: list[tuple[float, float]] = []


class Example(msgspec.Struct, frozen=True, kw_only=True):
    id: int | str
    pick: int | None
    """Its representative's place among the picks, from 0; null for a given point."""
    similarity: float
    texts: dict[str, str] = {}
    """Its values in the requested columns of text, cut short if they are very long."""


class Examples(msgspec.Struct, frozen=True, kw_only=True):
    members: list[Example] = []
    """A uniform sample of the points that each of the first picks represents."""
    worst: list[Example] = []
    """The points that are least like their representatives, worst first."""


class Group(msgspec.Struct, frozen=True, kw_only=True):
    value: str | None
    points: int
    picks: int


class Summary(msgspec.Struct, frozen=True, kw_only=True):
    points: int
    """Rows that passed the filter and were not excluded."""
    excluded: int = 0
    """Rows of the snapshot that the list "exclude" names, whatever the filter says."""
    given_points: int = 0
    """Rows of the snapshot that the list "given" names."""
    matched: dict[str, int] = {}
    """The same for the lists of candidates and of the target."""
    outside: dict[str, str] = {}
    groups_left_out: int = 0
    crowded: bool = False
    cut_short: bool = False
    cut_unchecked: bool = False
    near_copies: int | None = None
    unchanged: int | None = None
    ran_cold: str | None = None
    value: float
    given_value: float = 0.0
    rounds: int
    certified_share: float
    """A proven lower bound on value / optimum."""
    random_value_estimate: float
    """What a random subset of the same size would score, estimated from a sample."""
    finalist: str = "root"
    map: MapPoints = MapPoints()
    examples: Examples = Examples()
    groups: dict[str, list[Group]] = {}
