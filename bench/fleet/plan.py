"""Which machine does what, and the one folder that every machine needs."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import msgspec

from bench.cluster import command
from bench.corpus import Corpus

COORDINATORS = 3
CLIENT = COORDINATORS
FIRST_WORKER = CLIENT + 1
COLLECTION = "big"
_PORTS = {"coordinator": 7400, "etcd": 7401, "files": 7404, "node": 7405}
_PORTS_EACH = 16
_CHECKOUT = Path(__file__).parents[2]


class Plan(msgspec.Struct):
    """Machines are numbered from 0: three coordinators, a client, the workers, and any borrowed."""

    hosts: str
    """Their names, with {} for the number. With no {}, they are one box, and get ports of their own."""
    workers: int
    rack: int
    """Workers in a rack."""
    nodes: int
    """On each worker."""
    points: int
    dim: int
    partitions: int
    k: int
    borrowed: int = 0
    """Machines after the workers, whose nodes are compute-only."""
    recovery: str = ""
    """The coordinators' recovery location. Without one they share the first machine, and a folder there."""

    @property
    def data(self) -> Corpus:
        return Corpus(self.points, self.dim, dtype="float16")

    @property
    def worker_numbers(self) -> range:
        return range(FIRST_WORKER, FIRST_WORKER + self.workers)

    @property
    def machines(self) -> int:
        return self.worker_numbers.stop + self.borrowed

    def rack_of(self, number: int) -> int:
        return (number - FIRST_WORKER) // self.rack

    def rows_of(self, number: int) -> range:
        place = number - FIRST_WORKER
        return range(self.points * place // self.workers, self.points * (place + 1) // self.workers)

    def host(self, number: int) -> str:
        return self.hosts.format(0 if number < COORDINATORS and not self.recovery else number)

    def port(self, number: int, service: str) -> int:
        is_alone = "{}" in self.hosts and number >= COORDINATORS
        return _PORTS[service] + (0 if is_alone else number * _PORTS_EACH)

    def address(self, number: int, service: str) -> str:
        return f"{self.host(number)}:{self.port(number, service)}"

    def addresses(self, service: str, scheme: str = "") -> str:
        return ",".join(scheme + self.address(number, service) for number in range(COORDINATORS))


def read_plan(kit: Path) -> Plan:
    """From then on `medoid.Client()` and the command line reach its cluster."""
    plan = msgspec.json.decode((kit / "plan.json").read_bytes(), type=Plan)
    os.environ |= {
        "MEDOID_URL": plan.addresses("coordinator", "https://"),
        "MEDOID_CA": str(kit / "certs/ca.pem"),
        "MEDOID_TOKEN": (kit / "certs/secret").read_text().strip(),
        "MEDOID_ETCD": str(kit / "etcd"),
    }
    return plan


def pack(kit: Path, plan: Plan) -> None:
    """The machines then need only this Python, and no package index."""
    kit.mkdir(parents=True, exist_ok=True)
    (kit / "plan.json").write_bytes(msgspec.json.encode(plan))
    pins = _CHECKOUT / "constraints.txt"
    install = [Path(sys.executable).with_name("uv"), "pip", "install", "--quiet", "--compile-bytecode"]
    install += ["--python", sys.executable, "--target", kit / "lib", "--reinstall-package", "medoid"]
    install += ["--constraint", pins, "--build-constraint", pins]
    install += ["--link-mode", "copy"]  # or an edit in the kit would reach every install of that file
    stores = ["s3fs"] if plan.recovery.startswith("s3://") else []
    subprocess.run([*install, _CHECKOUT, "joblib", "psutil", "threadpoolctl", *stores], check=True)
    shutil.copytree(_CHECKOUT / "bench", kit / "lib/bench", dirs_exist_ok=True)
    shutil.copy(shutil.which("etcd") or _CHECKOUT / ".tools/bin/etcd", kit / "etcd")
    command("certs", kit / "certs", *sorted({plan.host(each) for each in range(plan.machines)}))
    (script := kit / "run").write_text(
        '#!/bin/sh\nkit=$(dirname "$(realpath "$0")")\n'
        f'PYTHONPATH="$kit/lib" exec {os.path.realpath(sys.executable)} -P -m bench.fleet "$kit" "$@"\n'
    )
    script.chmod(0o755)
