"""The last round of a job: exact scoring, and the figures of its result."""
