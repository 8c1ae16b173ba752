"""Sets of rows from outside the snapshot: `represent_from`, `avoid_from` and `given_from`."""
