"""The commands for separate machines, following docs/install.md."""

import asyncio
import json
import signal
import ssl

import psutil
import pytest
import urllib3
import uvloop

import medoid
from medoid.cli.foreground import _take_place
from medoid.net.security import load_security
from tests.operations.load import under_load
from tests.support.cluster import clean_env, eventually, run_medoid
from tests.support.foreground import Machines


def wait_healthy(env, processes):
    def healthy():
        done = run_medoid("status", "--json", env=env, code=None)
        return done.returncode == 0 and len(json.loads(done.stdout)["processes"]) == processes

    eventually(healthy, timeout=120, what="a healthy cluster")


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    with Machines(tmp_path_factory.mktemp("machines")) as machines:
        for i in range(3):  # the wrong way round: any order must do
            machines.start("node", i, "--tls", "--count", 2)
            machines.start("coordinator", i, "--tls")
            machines.start("etcd", i)
        wait_healthy(machines.env(), 12)
        yield machines


@pytest.mark.parametrize(
    ("host", "bind", "chosen", "encrypted"),
    [
        ("127.0.0.1", None, None, False),
        ("localhost", None, None, False),
        ("127.0.0.1", "0.0.0.0", None, True),
        ("host7", None, None, True),
        ("host7", "127.0.0.1", None, True),
        ("192.0.2.7", None, None, True),
        ("host7", None, False, False),
    ],
)
def test_only_loopback_or_an_explicit_option_is_plain_text(host, bind, chosen, encrypted):
    place = _take_place({"host": host, "bind": bind, "port": 7400, "advertise_port": None})
    assert place.encrypts(chosen) == encrypted


def test_nothing_is_served_in_plain_text_or_to_a_client_with_another_authority(machines, tmp_path):
    for role in ("coordinator", "node"):
        with pytest.raises(urllib3.exceptions.HTTPError):
            urllib3.request("GET", f"http://{machines.address(role, 0)}/ping", retries=False)
    run_medoid("certs", tmp_path, "127.0.0.1", env=clean_env())
    done = run_medoid(
        "collection", "list", env=machines.env() | {"MEDOID_CA": str(tmp_path / "ca.pem")}, code=2
    )
    assert "not trusted" in done.stderr


def test_one_handshake_with_a_machine_serves_for_all_its_nodes_and_for_no_other(machines):
    tls = load_security(machines.credentials, tls=True).client_tls

    async def resumed(port, name=machines.host):
        _, writer = await asyncio.open_connection(machines.host, port, ssl=tls, server_hostname=name)
        reused = writer.get_extra_info("ssl_object").session_reused
        writer.close()
        await writer.wait_closed()
        return reused

    first, other = machines.ports["node", 0], machines.ports["node", 1]
    assert [uvloop.run(resumed(port)) for port in (first, first + 1, first, other)] == [
        False,
        True,
        True,
        False,
    ]
    with pytest.raises(ssl.SSLCertVerificationError):
        uvloop.run(resumed(other, name="another-host"))


def test_a_node_that_dies_is_started_again(machines):
    parent = psutil.Process(machines.processes["node", 0].pid)
    victim = parent.children()[0]
    victim.kill()
    eventually(lambda: len(set(parent.children()) - {victim}) == 2)
    wait_healthy(machines.env(), 12)


def test_a_whole_machine_is_replaced_under_load(machines):
    env = machines.env(coordinators=range(4))
    with under_load(medoid.Client(env["MEDOID_URL"], env["MEDOID_TOKEN"], env["MEDOID_CA"])):
        for role in ("etcd", "coordinator", "node"):
            machines.kill(role, 2)
        machines.members = [0, 1, 3]
        machines.start("etcd", 3, "--replaces", machines.address("etcd", 2))
        machines.start("coordinator", 3, "--tls")
        machines.start("node", 3, "--tls", "--count", 2)
        assert "m2-0, m2-1, coordinator-" in run_medoid("nodes", "remove", "m2", env=env).stdout
        wait_healthy(machines.env(coordinators=[3]), 12)
        older = [
            ("etcd", 0, []),
            ("etcd", 1, []),
            ("coordinator", 0, ["--tls"]),
            ("coordinator", 1, ["--tls"]),
        ]
        for role, i, more in older:
            machines.processes[role, i].send_signal(signal.SIGTERM)
            assert machines.processes[role, i].wait(60) == 0
            machines.start(role, i, *more)
            wait_healthy(machines.env(coordinators=[3]), 12)
        wait_healthy(machines.env(coordinators=[0]), 12)
    for line in machines.log("node", 3).splitlines():
        assert json.loads(line)["process"].startswith("m3")


def test_bad_settings_are_refused_by_name(tmp_path):
    def refusal(*arguments):
        return run_medoid(*arguments, env=clean_env(), code=2).stderr

    assert "neither a host name" in refusal("certs", tmp_path / "c", "../elsewhere")
    run_medoid("certs", tmp_path / "c", "localhost", env=clean_env())
    mine = ["--credentials", tmp_path / "c/localhost", "--data-dir", tmp_path / "data"]
    assert "3 different members" in refusal("etcd", *mine, "--members", "localhost:1,localhost:4")
    assert "not HOST:PORT" in refusal("node", *mine, "--coordinators", "localhost:port")
    assert "will not do as a name" in refusal("node", *mine, "--coordinators", "localhost", "--name", "../up")
    (tmp_path / "c/localhost/secret").chmod(0o644)
    assert "chmod 600" in refusal("node", *mine, "--coordinators", "localhost")


def test_adding_a_host_keeps_the_secret_and_the_authority(tmp_path):
    for host in ("first", "second"):
        run_medoid("certs", tmp_path, host, env=clean_env())
    for name, shared in (("secret", True), ("ca.pem", True), ("key.pem", False)):
        first, second = ((tmp_path / host / name).read_bytes() for host in ("first", "second"))
        assert (first == second) == shared
    assert not (tmp_path / "first/ca-key.pem").exists()


def test_a_pod_signs_its_own_certificate_with_an_authority_that_it_only_reads(tmp_path):
    secret, pod = tmp_path / "secret", tmp_path / "pod"
    words = "certs", pod, "10.0.0.7", "--authority", secret
    assert "lacks" in run_medoid(*words, env=clean_env(), code=2).stderr and not secret.exists()
    run_medoid("certs", secret, env=clean_env())
    before = {file.name: file.read_bytes() for file in secret.iterdir()}
    run_medoid(*words, env=clean_env())
    assert {file.name: file.read_bytes() for file in secret.iterdir()} == before
    assert load_security(pod / "10.0.0.7", tls=True).secret.encode() == before["secret"]
    assert (pod / "10.0.0.7/ca.pem").read_bytes() == before["ca.pem"] and not list(pod.rglob("ca-key.pem"))
