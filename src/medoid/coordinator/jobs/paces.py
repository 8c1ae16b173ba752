"""Which boxes have lately been slower than the others. A cloud's machines differ by half, and stay so."""

from collections.abc import Collection, Mapping, Sequence

_SLOW = 1.2
_MOST_SLOW = 0.25  # of the boxes


class Paces:
    """Each box's time for a task, over the usual time. All of a coordinator's jobs learn from each other."""

    def __init__(self) -> None:
        self._paces: dict[str, float] = {}
        self.slow: dict[str, float] = {}
        """The paces of the few that hold a stage up."""

    def learn(self, took: Mapping[str, Sequence[float]], beaten: Collection[str], usual: float) -> None:
        """From the seconds of a stage's tasks. A box that backups have `beaten` would have taken longer."""
        known, self._paces = self._paces, {}
        for box, seconds in took.items():
            pace = min(seconds) / usual  # chance slows some of a box's tasks, but not all
            before = known.get(box, pace)
            self._paces[box] = max(pace, before) if box in beaten else (pace + before) / 2
        slowest = sorted(self._paces.items(), key=lambda item: -item[1])[: int(_MOST_SLOW * len(took))]
        self.slow = {box: pace for box, pace in slowest if pace >= _SLOW}
