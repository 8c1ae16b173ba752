"""Telling an export's folder that has been deleted from one whose share is not mounted."""

import msgspec


class Landmarks(msgspec.Struct, frozen=True):
    """What one machine sees at the folder's path."""

    inodes: list[int] = []
    """Of the folder and those above it on the same device, upwards. A missing one has 0."""
    has_claim: bool = False
    """That of the export. Some shares number their files anew at each mount."""

    def is_place_of(self, earlier: "Landmarks") -> bool:
        """The nearest folder that is left is the same one. The export's own may have been made anew."""
        left = [(now, then) for now, then in zip(self.inodes, earlier.inodes, strict=False) if now]
        return self.has_claim or any(now == then for now, then in left[: 1 + any(self.inodes[:1])])
