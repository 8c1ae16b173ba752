"""Benchmarks, and the data and independent checks that they share with the tests."""
