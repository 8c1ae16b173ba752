"""Checks to run before a release, with `make release-checks`. They are too slow for `make test`."""
