"""A fingerprint of all that has happened, by which two runs can be compared."""

import xxhash


class History:
    """Of when each packet arrived, between which ports, and of every write to a catalog."""

    def __init__(self, scheduler):
        self._scheduler, self._hash = scheduler, xxhash.xxh3_64()
        self.events = None
        """Set it to a list to keep them, and so to find where two runs part."""

    def note(self, *what):
        self._hash.update(repr(event := (self._scheduler.now, *what)).encode())
        if self.events is not None:
            self.events.append(event)

    @property
    def digest(self):
        return self._hash.hexdigest()
