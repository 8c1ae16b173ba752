"""The promises, tested from outside: a workload, a checker of its history, and faults. See docs/promises.md."""
