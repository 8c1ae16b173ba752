"""The keeper process, which runs one etcd member: it founds, vets, replaces and seats it."""
