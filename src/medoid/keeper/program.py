"""Which etcd program this machine has, and what its version understands."""

import os
import re
import shutil
import subprocess
import sys
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from medoid.errors import BadRequest

Version = tuple[int, ...]

OLDEST = (3, 4, 7)
"""The oldest that was run. 3.4.3 cannot give the hash by which keepers find a damaged member."""
NEWEST = (3, 7)
"""The last series whose flags and log format are known here. A later one may drop a check without a word."""
_WANTED = "medoid runs on etcd 3.4.7 to 3.7"
_PATIENCE = 60


class Program(NamedTuple):
    path: str
    version: Version

    def own_flags(self, compare: bool) -> dict[str, object]:
        """The flags whose names depend on the version.

        With `compare`, etcd ends before it serves anyone if its records differ from a running member's.
        """
        # The cluster's own authority vouches for a peer, whichever of its addresses it calls from.
        any_address, switch = "peer-skip-client-san-verification", str(compare).lower()
        if self.version >= (3, 6):
            return {any_address: "true", "feature-gates": f"InitialCorruptCheck={switch}"}
        return {
            f"experimental-{any_address}": "true",
            "experimental-initial-corrupt-check": switch,
            "snapshot-count": 10_000,  # bounds memory, and the replay at a start; the default from 3.6 on
        }

    def command(self, flags: Mapping[str, object]) -> list[str]:
        return [self.path, *(f"--{name}={value}" for name, value in flags.items())]

    def try_flags(self, flags: Mapping[str, object]) -> None:
        """Refuse flags that etcd does not know: its exit would otherwise be blamed on its disk."""
        _ask_version(self.command(flags))

    def check_can_join(self, cluster: Version) -> None:
        """etcd joins only a cluster of its own series, or of the one before."""
        if self.version[:2] not in (cluster[:2], (cluster[0], cluster[1] + 1)):
            raise BadRequest(
                f"{self.path} is etcd {_text(self.version)}, and the other members run {_text(cluster[:2])}: "
                "install that series, or the next one"
            )


def find_etcd() -> Program:
    path = _locate()
    version = parse_version(_ask_version([path]).partition("etcd Version: ")[2])
    if not version:
        raise BadRequest(f"{path} does not say which version of etcd it is")
    if version < OLDEST or version[:2] > NEWEST:
        raise BadRequest(f"{path} is etcd {_text(version)}, and {_WANTED}: name one of those in MEDOID_ETCD")
    return Program(path, version)


def parse_version(text: str) -> Version:
    found = re.match(r"(\d+)\.(\d+)\.(\d+)", text)
    return tuple(map(int, found.groups())) if found else ()


def environment() -> dict[str, str]:
    """etcd reads its settings from variables too, and none of the operator's may override ours.

    It would also send Raft through a proxy, which no other process of the cluster does.
    """
    return {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("ETCD_") and not name.lower().endswith("_proxy")
    }


def _locate() -> str:
    if chosen := os.environ.get("MEDOID_ETCD"):
        if found := shutil.which(chosen):
            return os.path.abspath(found)
        raise BadRequest(f"MEDOID_ETCD is {chosen}, which is not a program")
    # In the virtual environment, or beside it, where `make setup` puts its copy.
    for place in "etcd", Path(sys.prefix) / "bin/etcd", Path(sys.prefix).parent / ".tools/bin/etcd":
        if found := shutil.which(place):
            return os.path.abspath(found)
    raise BadRequest(
        f"a cluster needs etcd, and {_WANTED}: install it (Debian: etcd-server), or name it in MEDOID_ETCD"
    )


def _ask_version(command: list[str]) -> str:
    """etcd reads all its flags before it answers this."""
    try:
        done = subprocess.run(
            [*command, "--version"],
            env=environment(),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            errors="replace",
            timeout=_PATIENCE,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise BadRequest(f"cannot run {command[0]}: {error}") from None
    if done.returncode:
        raise BadRequest(f"{command[0]} will not run: {done.stderr.strip().partition(os.linesep)[0]}")
    return done.stdout


def _text(version: Version) -> str:
    return ".".join(map(str, version))
