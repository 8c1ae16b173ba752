"""Start and stop the cluster's processes."""
