"""The one transport between the cluster's processes."""
