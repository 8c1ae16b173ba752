"""deploy/chart on a real API server, with its pods as processes. Run it through `make chart-check`.

Every user must be able to read the checkout, and to run its Python.
"""

import json
import re
import signal
import subprocess
from pathlib import Path

import numpy as np
import psutil
import pytest

from tests.support.cluster import MEDOID, clean_env, eventually, run_medoid
from tests.support.kubernetes import Kubernetes

pytestmark = pytest.mark.filterwarnings("ignore::urllib3.exceptions.InsecureRequestWarning")
CHART = str(Path(__file__).parents[2] / "deploy/chart")
SMALL = (
    "image=medoid,recovery.claim=recovery,nodes.cores=1,nodes.memoryGi=2,compute.cores=1,compute.memoryGi=2"
)
ZONES = {f"machine-{number}": f"zone-{number % 3}" for number in range(6)}
READING = "--id-from-path=rows", "--partitions=4"
VECTORS = np.random.default_rng(0).normal(size=(4_000, 16)).astype("f")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = Kubernetes(tmp_path_factory.mktemp("kubernetes"))
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.close()


def helm(cluster, *words):
    done = cluster.run("helm", *words)
    assert done.returncode == 0 and "Warning" not in done.stderr, done.stderr
    return done.stdout


def pod_named(cluster, name):
    return next((pod for pod in list(cluster.pods.values()) if pod.name == name), None)


@pytest.fixture(scope="module")
def medoid(cluster):
    """As docs/install.md#kubernetes installs it, where pods must meet the strictest security standard."""
    cluster.kubectl("label", "namespace", "default", "pod-security.kubernetes.io/enforce=restricted")
    for machine, zone in ZONES.items():
        cluster.add_machine(machine, zone)
    for number in range(9):
        cluster.add_volume(f"disk-{number}")
    cluster.add_volume("shared", "ReadWriteMany")
    claim = {"accessModes": ["ReadWriteMany"], "resources": {"requests": {"storage": "1Gi"}}}
    cluster.create("PersistentVolumeClaim", "recovery", spec=claim)
    run_medoid("certs", certs := cluster.folder / "own", env=clean_env())
    cluster.kubectl("create", "secret", "generic", "medoid", f"--from-file={certs}")
    notes = helm(cluster, "install", "medoid", CHART, "--set", SMALL, "--wait", "--timeout=10m")
    env = clean_env() | {
        "MEDOID_URL": re.search(r"MEDOID_URL=(\S+)", notes)[1],
        "MEDOID_CA": str(certs / "ca.pem"),
        "MEDOID_TOKEN": (certs / "secret").read_text(),
    }

    def medoid(*words):
        with_names = (
            "unshare",
            "--mount",
            "sh",
            "-c",
            f'mount --bind {cluster.hosts} /etc/hosts; exec "$@"',
            "sh",
        )
        done = subprocess.run(
            [*with_names, *MEDOID, *map(str, words)], env=env, capture_output=True, text=True
        )
        assert done.returncode == 0, done.stdout + done.stderr
        return json.loads(done.stdout) if "--json" in words else done.stdout

    medoid("status", "--wait", "--nodes=4")
    np.save(rows := cluster.folder / "rows.npy", VECTORS)
    medoid("import", "rows", rows, *READING)
    return medoid


def assert_picks_as_in_process(cluster, medoid):
    own = run_medoid(
        "select", "--from", cluster.folder / "rows.npy", *READING, "-k50", "--json", env=clean_env()
    )
    assert medoid("select", "rows", "-k50", "--recompute", "--json")["ids"] == json.loads(own.stdout)["ids"]


def await_all_ready(cluster):
    for role in "etcd", "coordinators", "nodes":
        eventually(lambda: cluster.get("pdb", f"medoid-{role}")["status"]["disruptionsAllowed"] == 1, 300)  # noqa: B023


def test_one_secret_starts_a_cluster_whose_racks_are_the_zones(cluster, medoid):
    assert_picks_as_in_process(cluster, medoid)
    racks = {node["machine"]: node["rack"] for node in medoid("nodes", "list", "--json")}
    assert len(racks) == 4 and len(set(racks.values())) == 3 and racks.items() <= ZONES.items()
    for pod in cluster.pods.values():
        assert pod.passes("startupProbe") and pod.passes("livenessProbe") and not pod.restarts, pod.name


@pytest.mark.parametrize("role", ["etcd", "coordinators", "nodes"])
def test_one_pod_is_evicted_at_a_time_and_comes_back_at_another_address(cluster, medoid, role):
    def evict(name):
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        path = f"/api/v1/namespaces/default/pods/{name}/eviction"
        return cluster.run("kubectl", "create", "--raw", path, "-f-", given=eviction).stderr

    await_all_ready(cluster)
    before = pod_named(cluster, name := f"medoid-{role}-0")
    assert not evict(name)
    assert "disruption budget" in evict(f"medoid-{role}-1")
    assert_picks_as_in_process(cluster, medoid)
    eventually(
        lambda: (pod := pod_named(cluster, name)) and pod.ip != before.ip and pod.passes("readinessProbe"),
        300,
    )
    medoid("status", "--wait", "--nodes=4")


def test_a_member_that_moves_keeps_out_of_the_others_zones(cluster, medoid):
    def machine_of(number):
        return (pod := pod_named(cluster, f"medoid-etcd-{number}")) and pod.spec["nodeName"]

    # The zone that has the spare is no emptier than the others.
    crowded = ZONES[machine_of(3)]
    moved = next(number for number in range(3) if ZONES[machine_of(number)] == crowded)
    for number in range(3):
        cluster.add_machine(f"more-{number}", ZONES.setdefault(f"more-{number}", f"zone-{number}"))
    for _ in range(3):
        await_all_ready(cluster)
        before = pod_named(cluster, name := f"medoid-etcd-{moved}")
        cluster.kubectl("delete", "pod", name)
        eventually(lambda: pod_named(cluster, name) not in (None, before))  # noqa: B023
        assert len({ZONES[machine_of(number)] for number in range(3)}) == 3
        eventually(lambda: pod_named(cluster, name).passes("readinessProbe"), 300)


def test_a_pod_that_hangs_fails_its_probes(cluster, medoid):
    (node,) = psutil.Process((pod := pod_named(cluster, "medoid-nodes-1")).process.pid).children()
    node.send_signal(signal.SIGSTOP)
    try:
        assert not pod.passes("livenessProbe") and not pod.passes("readinessProbe")
    finally:
        node.send_signal(signal.SIGCONT)
    eventually(lambda: pod.passes("readinessProbe"))


def test_new_pods_join_with_no_other_step(cluster, medoid):
    more = "nodes.replicas=5,compute.replicas=2,compute.maxReplicas=9"
    helm(cluster, "upgrade", "medoid", CHART, "--set", SMALL, "--set", more)
    assert cluster.get("hpa", "medoid-compute")["spec"]["maxReplicas"] == 9
    nodes = medoid("status", "--wait", "--nodes=7", "--json")["processes"]
    assert sum(each.get("compute_only", False) for each in nodes) == 2
    assert_picks_as_in_process(cluster, medoid)
    eventually(lambda: cluster.get("deployment", "medoid-compute")["status"].get("readyReplicas") == 2)


@pytest.mark.parametrize(
    "values",
    [
        "recovery.url=s3://bucket/path,rackLabel=,etcd.spares=0,envFrom[0].secretRef.name=keys",
        "recovery.claim=c,nodes.replicas=800,nodes.storageClass=fast,coordinators.aliases={medoid.example}",
        "recovery.claim=c,volumes[0].name=v,volumes[0].persistentVolumeClaim.claimName=c,"
        "volumeMounts[0].name=v,volumeMounts[0].mountPath=/shared,compute.tolerations[0].operator=Exists",
    ],
)
def test_the_server_accepts_other_values(cluster, values):
    (file := cluster.folder / "other.yaml").write_text(
        helm(cluster, "template", "other", CHART, "--set", f"image=i,{values}")
    )
    cluster.kubectl("create", "--dry-run=server", "--validate=strict", "-f", file)


@pytest.mark.parametrize(
    ("values", "cause"),
    [
        ("image=i", "recovery.url"),
        ("recovery.url=u", "image is required"),
        (f"{SMALL},nodes.replicas=2", "replicas"),
    ],
)
def test_values_that_cannot_work_are_refused(cluster, values, cause):
    assert cause in cluster.run("helm", "template", "other", CHART, "--set", values).stderr
