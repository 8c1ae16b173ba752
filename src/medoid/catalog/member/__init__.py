"""The keeper of one etcd member: it decides when the member may vote, and keeps it in shape."""
