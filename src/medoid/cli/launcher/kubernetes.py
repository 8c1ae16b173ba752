"""`python -m ...kubernetes MACHINE LABEL FILE`, in a pod: write down that label of its machine, if any."""

import os
import sys
from pathlib import Path

import urllib3

from medoid.net.addresses import Address

_ACCOUNT = Path("/var/run/secrets/kubernetes.io/serviceaccount")


def label_of(machine: str, label: str) -> str:
    server = Address(os.environ["KUBERNETES_SERVICE_HOST"], int(os.environ["KUBERNETES_SERVICE_PORT"]))
    headers = {"Authorization": f"Bearer {(_ACCOUNT / 'token').read_text().strip()}"}
    with urllib3.PoolManager(ca_certs=str(_ACCOUNT / "ca.crt"), timeout=30) as pool:
        reply = pool.request("GET", f"{server.url(tls=True)}/api/v1/nodes/{machine}", headers=headers)
    if reply.status != 200:  # the pod tries again, and must not start in the wrong rack
        sys.exit(f"cannot read the labels of {machine}: {reply.data.decode(errors='replace')}")
    return str(reply.json()["metadata"].get("labels", {}).get(label, ""))


if __name__ == "__main__":
    Path(sys.argv[3]).write_text(label_of(sys.argv[1], sys.argv[2]) + "\n")
