"""The algorithm: arrays in and out, no I/O."""
