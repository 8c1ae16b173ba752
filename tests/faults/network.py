"""A private network in which any process can be cut off, and disks that can fill up.

The run moves into namespaces of its own, where it is the router between one more network namespace for each
process. Nothing in there can reach the host's network, and all of it ends with the run.
"""

import contextlib
import functools
import itertools
import os
import shutil
import subprocess

CLIENT = "10.99.0.1"
_UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
_DISK = "4g"
_tables = itertools.count()


@functools.cache
def can_isolate():
    if os.geteuid() or not all(map(shutil.which, ("unshare", "nsenter", "ip", "nft"))):
        return False
    probe = "ip link add name va type veth peer name vb && nft add table ip t && mount -t tmpfs disk /tmp"
    return subprocess.run([*_UNSHARE, "sh", "-c", probe], capture_output=True).returncode == 0


def isolated(command):
    """The shell stays as the namespace's first process, to reap orphans."""
    return [*_UNSHARE, "sh", "-c", '"$@"; exit $?', "sh", *command]


def _run(*command, **options):
    subprocess.run(list(map(str, command)), check=True, text=True, **options)


def open_router():
    links = subprocess.run(["ip", "route", "show", "table", "all"], capture_output=True, check=True).stdout
    if links or os.getppid() != 1:
        raise RuntimeError("this must run in namespaces of its own")
    _run("ip", "-batch", "-", input=f"link set lo up\naddr add {CLIENT}/32 dev lo\n")
    with open("/proc/sys/net/ipv4/ip_forward", "w") as switch:
        switch.write("1")


def attach(number, handle):
    """Make a network namespace, kept at the path `handle`. Returns its address and the way into it."""
    address, enter = f"10.99.1.{number + 1}", ["nsenter", f"--net={handle}"]
    handle.touch()
    _run("unshare", f"--net={handle}", "true")
    outside = [
        f"link add name veth{number} type veth peer name eth0 netns {handle}",
        f"link set veth{number} up",
        f"route add {address} dev veth{number} src {CLIENT}",
    ]
    inside = ["link set lo up", "link set eth0 up", f"addr add {address} dev eth0"]
    inside += [f"route add {CLIENT} dev eth0", f"route add default via {CLIENT}"]
    _run("ip", "-batch", "-", input="\n".join(outside) + "\n")
    _run(*enter, "ip", "-batch", "-", input="\n".join(inside) + "\n")
    return address, enter


@contextlib.contextmanager
def dropping(*flows):
    """Silently drop packets. A flow is (sources, destinations, any further match)."""
    table = f"cut{next(_tables)}"
    rules = "".join(
        f"ip saddr {{ {', '.join(sources)} }} ip daddr {{ {', '.join(destinations)} }} {match} drop\n"
        for sources, destinations, match in flows
    )
    chains = "".join(
        f"chain on_{hook} {{\ntype filter hook {hook} priority 0\n{rules}}}\n"
        for hook in ("prerouting", "output")
    )
    _run("nft", "-f", "-", input=f"table ip {table} {{\n{chains}}}\n")
    try:
        yield
    finally:
        _run("nft", "delete", "table", "ip", table)


def mount_disk(folder):
    _run("mount", "-t", "tmpfs", "-o", f"size={_DISK}", "disk", folder)


@contextlib.contextmanager
def filled(folder):
    """Shrink the disk to a little above what it holds, and use up the rest."""
    ballast = folder / "ballast"
    _run("mount", "-o", f"remount,size={shutil.disk_usage(folder).used + (80 << 20)}", folder)
    with ballast.open("wb", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(1 << 20))
    try:
        yield
    finally:
        ballast.unlink()
        _run("mount", "-o", f"remount,size={_DISK}", folder)
