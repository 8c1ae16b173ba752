"""Tables of Lance, Delta and Iceberg, and Python's objects that stand for stored rows."""
