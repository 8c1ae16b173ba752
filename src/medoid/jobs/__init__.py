"""Every kind of job as stages of pure tasks: arrays in and out, no I/O."""
