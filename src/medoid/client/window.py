"""How many parts of an import may be unanswered at once.

More than the cluster can take only wait there, or are refused and sent again. A queue shows as answers that
come later than the quickest did. As in TCP Vegas, the window grows while they are prompt, or else shrinks.
"""

import math
import threading

_FIRST = 2
_LATE, _LEEWAY = 1.5, 0.5  # times the best pace, and seconds more


class Window:
    def __init__(self, most: int) -> None:
        self._most = most
        self._size = float(_FIRST)
        self._open = 0
        self._best_pace = math.inf  # seconds a byte
        self._was_late = False
        self._changed = threading.Condition()

    @property
    def size(self) -> int:
        return int(self._size)

    def enter(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self._open < self.size)
            self._open += 1

    def leave(self) -> None:
        with self._changed:
            self._open -= 1
            self._changed.notify_all()

    def answered(self, size: int, seconds: float) -> None:
        """Before `leave`. A round trip adds half to the window at first, and later one; or halves it."""
        with self._changed:
            is_alone = self.size == self._open == 1  # so the cluster itself may have become slower
            self._best_pace = seconds / size if is_alone else min(self._best_pace, seconds / size)
            if seconds > _LATE * self._best_pace * size + _LEEWAY:
                self._size, self._was_late = max(self._size - 0.5, 1), True
            elif self._open >= self.size:
                self._size = min(self._size + (1 / self._size if self._was_late else 0.5), self._most)
