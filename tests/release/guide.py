"""Follows steps 2 to 5 of docs/install.md from its text, on four hosts that can reach no package index.

    python -m tests.release.guide CHECKOUT FOLDER      (inside `network.isolated`, after `make wheels`)

A host is a set of namespaces, in which what the guide changes is a private copy. Only `scp` and `systemctl`
are stand-ins.
"""

import json
import re
import subprocess
import sys
from pathlib import Path

from tests.faults import network
from tests.release.pages import blocks, shell

HOSTS = ("host1", "host2", "host3", "host4")
_STAND_INS = Path(__file__).with_name("stand_ins")
_CHANGED = ("/etc", "/opt", "/usr/local", "/var/lib", "/var/log")
# Step 3 asks for this in words.
_SHARE = """
mount -t tmpfs memory /mnt && mkdir /mnt/medoid-recovery
mount --bind {share} /mnt/medoid-recovery && chown medoid /mnt/medoid-recovery
sed -i 's|^RECOVERY=.*|RECOVERY=/mnt/medoid-recovery|' /etc/medoid/settings
"""
# A team's first job, with nothing but what step 5 hands over.
_FIRST_JOB = """
medoid import images docs/sample/january/img_emb --metadata docs/sample/january/metadata --id-column key >&2
medoid select images -k 100 --json
"""


def start_host(name, network_enter, folder):
    """The way into it."""
    (home := folder / "homes" / name).mkdir(parents=True)
    steps = [f"hostname {name}", "mount -t tmpfs memory /dev/shm"]
    for number, path in enumerate(_CHANGED):
        upper, work = (folder / name / f"{kind}-{number}" for kind in ("upper", "work"))
        steps.append(f"mkdir -p {upper} {work}")
        steps.append(f"mount -t overlay overlay -o lowerdir={path},upperdir={upper},workdir={work} {path}")
    script = " && ".join([*steps, "echo ready", "exec sleep infinity"])
    holder = subprocess.Popen(
        [*network_enter, "unshare", "-m", "-u", "sh", "-c", script], stdout=subprocess.PIPE
    )
    assert holder.stdout.readline()
    path = f"{_STAND_INS}:/usr/local/bin:/usr/sbin:/usr/bin"
    return ["nsenter", "-t", holder.pid, "-m", "-u", "-n", "env", "-i", f"HOME={home}", f"PATH={path}"]


def main(checkout, folder):
    _, credentials, install, start, _, admit, *_ = blocks(checkout / "docs/install.md", "sh")
    network.open_router()
    places = {name: network.attach(number, folder / f"net-{name}") for number, name in enumerate(HOSTS)}
    names = "".join(f"{address} {name}\n" for name, (address, _) in places.items())
    hosts = {name: start_host(name, enter, folder) for name, (_, enter) in places.items()}
    (folder / "hosts").write_text(f"127.0.0.1 localhost\n{names}")
    for enter in [(), *hosts.values()]:
        shell(f"mount --bind {folder}/hosts /etc/hosts", enter)

    (folder / "share").mkdir()
    own = {"cwd": checkout, "env": {"PATH": f"{_STAND_INS}:/usr/bin", "HOMES": str(folder / "homes")}}
    shell(credentials, **own)
    for enter in hosts.values():
        assert "medoid, version" in shell(install, enter)
        shell(_SHARE.format(share=folder / "share"), enter)
    for line in reversed(start.splitlines()):  # "in any order"
        last = re.search(r"# host1 to host(\d)|# every host", line)[1]
        for name in HOSTS[: int(last or len(HOSTS))]:
            shell(line, hosts[name])
    on_path = credentials.splitlines(keepends=True)[0]
    token = shell(on_path + admit, **own).splitlines()[-1]
    settings = "".join(line for line in admit.splitlines(keepends=True) if line.startswith("export"))
    result = json.loads(shell(f"{on_path}{settings}MEDOID_TOKEN={token}{_FIRST_JOB}", **own))
    assert (result["points"], len(set(result["ids"]))) == (6000, 100)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
