"""`--update`: judging only the rows whose saved verdicts no longer hold."""
