"""What an operator sees: waiting for a cluster, stopped coordinators, and logs that stay quiet."""

import signal
import socket
import ssl
import struct
import subprocess
import time
import tomllib
from pathlib import Path

import numpy as np
import pytest

import medoid
from medoid.api.jobs import ARROW
from medoid.catalog import records
from tests.operations.load import fill
from tests.support.cluster import MEDOID, eventually, run_medoid
from tests.support.foreground import Machines


def test_waiting_ends_only_when_the_last_node_has_joined_and_a_stopped_coordinator_is_not_missed(tmp_path):
    with Machines(tmp_path) as machines:
        env = machines.env("http")
        waiting = subprocess.Popen(
            [*MEDOID, "status", "--wait", "--nodes", "4"], env=env, stdout=subprocess.PIPE
        )
        try:
            for role in ("etcd", "coordinator"):
                for i in range(3):
                    machines.start(role, i)
            eventually(lambda: "from 0 machines" in run_medoid("status", env=env, code=3).stdout)
            for i in range(3):
                machines.start("node", i)
            run_medoid("status", "--wait", "--nodes", 3, env=env)

            late = run_medoid("status", "--wait", "--nodes", 4, "--timeout", 1, env=env, code=3)
            assert "3 of 4 nodes have joined" in late.stdout
            client = medoid.Client(env["MEDOID_URL"], env["MEDOID_TOKEN"])
            assert not client.status(nodes=4).healthy
            with pytest.raises(medoid.Unavailable, match="3 of 4 nodes"):
                client.status(wait=True, nodes=4, timeout=0.5)
            assert waiting.poll() is None

            machines.start("node", 3)
            assert client._transport.call("GET", "/v1/status", query={"nodes": 4, "wait": 60})["healthy"]
            assert client.status(wait=True, nodes=4).healthy
            assert b"4 of 4 nodes up" in waiting.communicate(timeout=60)[0]
            assert waiting.returncode == 0
        finally:
            waiting.kill()
        assert "goes with --wait" in run_medoid("status", "--timeout", 1, env=env, code=2).stderr

        machines.processes["coordinator", 0].send_signal(signal.SIGTERM)
        assert machines.processes["coordinator", 0].wait(60) == 0
        assert "2 of 2 coordinators up" in run_medoid("status", env=env).stdout

        machines.kill("coordinator", 1)
        name = f"coordinator-{machines.host}-{machines.ports['coordinator', 1]}"
        assert f"`medoid nodes remove NAME`: {name}" in run_medoid("status", env=env, code=3).stdout
        run_medoid("nodes", "remove", name, env=env)
        assert "the only coordinator" in run_medoid("status", env=env).stdout


def hang_up(cluster, request, read):
    """Send a request, read that many bytes, and reset the connection."""
    tls = ssl.create_default_context(cafile=cluster.home.credentials / "ca.pem")
    address = cluster.slots("coordinator")[0].address
    with tls.wrap_socket(socket.create_connection(address), server_hostname=address.host) as connection:
        connection.sendall(request.replace("\n", "\r\n").encode())
        while read > 0 and (piece := connection.recv(1 << 16)):
            read -= len(piece)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def test_a_run_with_no_fault_logs_no_error(start_cluster):
    cluster = start_cluster(nodes=6, tls=True)
    client = cluster.client()
    fill(client, "small")
    wide = client.create_collection("wide", 256, partitions=6)
    wide.insert(np.arange(30_000), np.random.default_rng(0).normal(size=(30_000, 256)).astype("f4"))
    wide.snapshot("v1")
    for seed in range(8):
        job = wide.submit(k=500, snapshot="v1", seed=seed)
        time.sleep(0.05 * seed)
        job.cancel()

    head = f"HTTP/1.1\nHost: x\nAuthorization: Bearer {cluster.token}\n"
    export = f"GET /v1/collections/wide/snapshots/v1/rows {head}Accept: {ARROW}\n\n"
    for read in range(0, 4_000_000, 200_000):
        hang_up(cluster, export, read)
    hang_up(cluster, f"POST /v1/collections/small/rows {head}Content-Length: 1000000\n\nonly this", 0)
    hang_up(cluster, "GET /ping HTTP/1.1\nno colon\n\n", 1)
    assert wide.select(k=10).points == 30_000
    cluster.down()

    lines = cluster.log("node", "coordinator", "etcd")
    assert lines
    assert [line for line in lines if "traceback" in line or line["level"] == "error"] == []


def test_the_version_names_the_release_the_algorithm_and_the_format():
    release = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]["version"]
    algorithm = medoid.select(np.eye(3, dtype="f4"), 1).algorithm
    expected = f"medoid, version {release} (algorithm {algorithm}, format {records.FORMAT})\n"
    assert run_medoid("--version", env=None).stdout == expected
