"""One machine's greedy."""
