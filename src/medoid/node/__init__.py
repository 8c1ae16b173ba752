"""The node process: a store of immutable files and a runner of pure tasks."""
