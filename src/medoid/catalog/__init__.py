"""Records in etcd, and the only code that talks to it."""
