"""A select that starts from an earlier result."""
