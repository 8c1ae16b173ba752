"""Finding, in one partition's share, the rows that a request means."""
