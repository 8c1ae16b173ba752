#!/bin/sh
# Run a command with a loopback of its own and no other network, so that nobody reaches what it starts.
# With only 127.0.0.1, the C library tells Slurm that there is no IPv4.
exec unshare --net sh -ec 'ip link set lo up; ip address add 127.0.0.2/8 dev lo; exec "$@"' sh "$@"
