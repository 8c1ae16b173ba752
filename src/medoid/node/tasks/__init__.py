"""Running tasks on a node."""
