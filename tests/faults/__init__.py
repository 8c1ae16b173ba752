"""The promises, tested from outside by a workload, a checker and faults. See docs/promises.md."""
