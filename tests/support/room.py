"""Tasks with far less room than 3 GB, so that a small job is worked through in pieces."""

from medoid.tree.costs import Costs


def with_little_room(patch, rows, is_routed=True):
    """`patch` is `setattr`, or one that is undone."""
    patch(Costs, "room", lambda *_: rows)
    patch(Costs, "most_picks", rows // 4)
    if not is_routed:
        patch(Costs, "most_visits", lambda *_: 0)
