"""A select with `balance` or `stratify`."""
