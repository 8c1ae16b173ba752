"""Kubernetes' real API server, controllers and scheduler, and a stand-in for its kubelets. It needs root.

A pod's containers run as processes, with an address, names and mounts of their own. It has no image and no
cgroup. The bridge is made in the caller's network, which must be its own: see scripts/own-network.sh.
"""

import base64
import contextlib
import itertools
import json
import os
import re
import secrets
import shlex
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import urllib3

from medoid.cli.launcher.certificates import issue
from medoid.keeper.program import find_etcd
from tests.support.cluster import eventually

BRIDGE, PORT = "172.30.9.1", 6443
USER = 7400
_PROBES = urllib3.PoolManager(cert_reqs="CERT_NONE", retries=False, timeout=5)  # as a kubelet's


def _sh(script):
    subprocess.run(["sh", "-ec", script], check=True)


class Kubernetes:
    def __init__(self, folder: Path) -> None:
        self.folder, self.hosts = folder, folder / "hosts"
        self.env = os.environ | {"KUBECONFIG": str(folder / "config"), "HOME": str(folder)}
        self.pods: dict[str, Pod] = {}
        self.numbers = itertools.count(2)
        self._daemons = []
        self._stop = threading.Event()
        self._kubelet = threading.Thread(target=self._tend_pods)

    def start(self) -> None:
        assert [name for _, name in socket.if_nameindex()] == ["lo"], "use `make chart-check`"
        _sh(f"ip link add name pods type bridge; ip address add {BRIDGE}/24 dev pods; ip link set pods up")
        folder, token = self.folder, secrets.token_hex()
        issue(folder / "certs", [BRIDGE])
        self.authority, own = folder / "certs/ca.pem", folder / "certs" / BRIDGE
        (folder / "tokens").write_text(f"{token},admin,admin,system:masters\n")
        self._start(find_etcd().path, f"--data-dir={folder}/etcd")
        self._start(
            *("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", f"--advertise-address={BRIDGE}"),
            *(f"--tls-cert-file={own}/cert.pem", f"--tls-private-key-file={own}/key.pem"),
            *(
                f"--service-account-key-file={own}/cert.pem",
                f"--service-account-signing-key-file={own}/key.pem",
            ),
            *("--service-account-issuer=https://check", "--service-cluster-ip-range=172.30.10.0/24"),
            *(f"--token-auth-file={folder}/tokens", "--authorization-mode=RBAC"),
            "--disable-admission-plugins=TaintNodesByCondition",
        )
        server = f"--server=https://{BRIDGE}:{PORT}", f"--certificate-authority={self.authority}"
        self.kubectl("config", "set-cluster", "check", *server)
        self.kubectl("config", "set-credentials", "admin", f"--token={token}")
        self.kubectl("config", "set-context", "check", "--cluster=check", "--user=admin")
        self.kubectl("config", "use-context", "check")
        eventually(lambda: self.run("kubectl", "get", "--raw=/readyz").returncode == 0, 120)
        alone = f"--kubeconfig={folder}/config", "--leader-elect=false", "--secure-port=0"
        self._start("kube-controller-manager", *alone, "--controllers=*,-nodelifecycle")
        self._start("kube-scheduler", *alone)
        self.hosts.touch()
        self._kubelet.start()

    def close(self) -> None:
        self._stop.set()
        if self._kubelet.is_alive():
            self._kubelet.join()
        for pod in self.pods.values():
            pod.stop()
        for daemon in reversed(self._daemons):
            daemon.kill()
            daemon.wait()

    def _start(self, *command):
        with (self.folder / f"{Path(command[0]).name}.log").open("wb") as log:
            self._daemons.append(subprocess.Popen(command, stdout=log, stderr=log, cwd=self.folder))

    def run(self, *command, given=None):
        given = given and json.dumps(given)
        return subprocess.run(command, env=self.env, input=given, capture_output=True, text=True)

    def kubectl(self, *words, given=None) -> str:
        done = self.run("kubectl", *words, given=given)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def get(self, *words):
        return json.loads(self.kubectl("get", *words, "-o=json"))

    def create(self, kind, name, labels=None, **fields):
        metadata = {"name": name, "labels": labels}
        self.kubectl(
            "create", "-f-", given={"apiVersion": "v1", "kind": kind, "metadata": metadata, **fields}
        )

    def add_machine(self, name, zone):
        room = {"cpu": "64", "memory": "256Gi", "pods": "100"}
        labels = {"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": zone}
        self.create("Node", name, labels, status={"capacity": room, "allocatable": room})

    def add_volume(self, name, mode="ReadWriteOnce"):
        disk = {"capacity": {"storage": "1Ti"}, "hostPath": {"path": "/unused"}}
        self.create("PersistentVolume", name, spec={"accessModes": [mode], **disk})

    def _tend_pods(self):
        while not self._stop.wait(1):
            for record in self.get("pods")["items"]:
                name, uid = record["metadata"]["name"], record["metadata"]["uid"]
                if "deletionTimestamp" in record["metadata"]:
                    if pod := self.pods.pop(uid, None):
                        pod.stop()
                    self.run("kubectl", "delete", "pod", name, "--force", "--wait=false")
                elif "nodeName" in record["spec"] and uid not in self.pods:
                    self.pods[uid] = pod = Pod(self, record)
                    lines = [f"{each.ip} {each.host}\n" for each in self.pods.values() if each.host]
                    self.hosts.write_text("".join(["127.0.0.1 localhost\n", *lines]))
                    pod.start()


class Pod(threading.Thread):
    def __init__(self, cluster: Kubernetes, record) -> None:
        super().__init__()
        self.cluster, self.spec, self.name = cluster, record["spec"], record["metadata"]["name"]
        self.number, self.namespace = next(cluster.numbers), record["metadata"]["namespace"]
        self.ip, self.folder = f"172.30.9.{self.number}", cluster.folder / f"{self.name}.{self.number}"
        subdomain = self.spec.get("subdomain")
        self.host = subdomain and f"{self.name}.{subdomain}.{self.namespace}.svc.cluster.local"
        self.restarts, self.process, self._ending = 0, None, threading.Event()
        self.folder.mkdir()
        self._network = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=-1, stdout=-1
        )
        self._network.stdout.readline()
        self._enter = f"nsenter --net=/proc/{self._network.pid}/ns/net"
        _sh(
            f"ip link add name pod{self.number} type veth peer name eth0 netns {self._network.pid};"
            f"ip link set pod{self.number} master pods up; {self._enter} sh -ec '"
            f"ip link set lo up; ip address add {self.ip}/24 dev eth0; ip link set eth0 up'"
        )

    def stop(self):
        self._ending.set()
        self.join()
        self._network.communicate()

    def run(self):
        for container in self.spec["initContainers"]:
            while (process := self.execute(container)).wait() and not self._ending.wait(1):
                self.restarts += 1
        (container,), was_ready = self.spec["containers"], None
        self.process = process = self.execute(container)
        while not self._ending.wait(1):
            if process.poll() is not None:
                self.process = process = self.execute(container)
                self.restarts += 1
            if was_ready != (was_ready := self.passes("readinessProbe")):
                ready = {"type": "Ready", "status": str(was_ready), "lastTransitionTime": _now()}
                patch = json.dumps({"status": {"phase": "Running", "podIP": self.ip, "conditions": [ready]}})
                self.cluster.run("kubectl", "patch", "pod", self.name, "--subresource=status", "-p", patch)
        process.terminate()
        process.wait()

    def passes(self, probe) -> bool:
        (container,) = self.spec["containers"]
        asked = container[probe]["httpGet"]
        port = next(each["containerPort"] for each in container["ports"] if each["name"] == asked["port"])
        with contextlib.suppress(urllib3.exceptions.HTTPError):
            url = f"{asked['scheme'].lower()}://{self.ip}:{port}{asked['path']}"
            return _PROBES.request("GET", url, headers={"Connection": "close"}).status == 200
        return False

    def execute(self, container, words=None, **options) -> subprocess.Popen:
        fields = {"metadata.name": self.name, "status.podIP": self.ip, "spec.nodeName": self.spec["nodeName"]}
        env = {each["name"]: fields[each["valueFrom"]["fieldRef"]["fieldPath"]] for each in container["env"]}
        words = words or [*container["command"], *container.get("args", ())]
        words = [re.sub(r"\$\((\w+)\)", lambda found: env[found[1]], word) for word in words]
        env |= {"KUBERNETES_SERVICE_HOST": BRIDGE, "KUBERNETES_SERVICE_PORT": str(PORT)}
        env |= {"PATH": f"{Path(sys.executable).parent}:{os.defpath}", "MEDOID_ETCD": find_etcd().path}
        steps = [f"mount -t tmpfs -o mode=755 none {each}" for each in ("/run", "/mnt", "/var/lib")]
        steps.append(f"mount --bind {self.cluster.hosts} /etc/hosts")
        for mount in container["volumeMounts"]:
            place = mount["mountPath"].replace("/var/run/", "/run/")
            if place == "/tmp":  # which may hold this very Python
                env["TMPDIR"] = place = "/run/tmp"
            how = "bind,ro" if mount.get("readOnly") else "bind"
            steps.append(f"mkdir -p {place}; mount -o {how} {self._volume(mount['name'])} {place}")
        steps.append(f"exec {_AS_USER} {shlex.join(words)}")
        command = [*self._enter.split(), "unshare", "--mount", "sh", "-ec", "\n".join(steps)]
        with (self.folder / "log").open("ab") as log:
            return subprocess.Popen(command, env=env, cwd="/", **{"stdout": log, "stderr": log, **options})

    def _volume(self, name) -> Path:
        cluster, volume = self.cluster, next(each for each in self.spec["volumes"] if each["name"] == name)
        claim = volume.get("persistentVolumeClaim", {}).get("claimName")
        folder, files = cluster.folder / claim if claim else self.folder / name, {}
        if secret := volume.get("secret"):
            stored = cluster.get("secret", secret["secretName"])["data"]
            files = {key: base64.b64decode(value) for key, value in stored.items()}
        elif "projected" in volume:
            token = cluster.kubectl("create", "token", self.spec["serviceAccountName"])
            files = {"token": token.encode(), "ca.crt": cluster.authority.read_bytes()}
        folder.mkdir(exist_ok=True)
        os.chown(folder, 0, self.spec["securityContext"]["fsGroup"])
        folder.chmod(0o2775)
        for key, content in files.items():
            (folder / key).write_bytes(content)
            (folder / key).chmod(secret["defaultMode"] if secret else 0o644)
        return folder


_AS_USER = f"setpriv --reuid={USER} --regid={USER} --clear-groups --no-new-privs"


def _now():
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
