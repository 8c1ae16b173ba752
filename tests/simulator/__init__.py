"""Whole clusters in the test's own process, with time that skips. docs/testing.md says how to use them."""
