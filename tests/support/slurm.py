"""A real Slurm on this machine's loopback, with several nodes. It needs root, and Debian's packages."""

import contextlib
import os
import socket
import subprocess
from pathlib import Path

import psutil

from medoid.cli.launcher.ports import Ports
from tests.support.cluster import eventually

USER = 65534  # nobody


class Slurm:
    def __init__(self, folder: Path, nodes: int) -> None:
        self.folder, self._daemons = folder, []
        self.names = [f"n{number}" for number in range(nodes)]
        self.env = {"SLURM_CONF": str(folder / "slurm.conf"), "PATH": os.environ["PATH"]}

    def __enter__(self):
        folder, ports, host = self.folder, Ports(set()), socket.gethostname().partition(".")[0]
        (folder / "state").mkdir(parents=True)
        (folder / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")  # v2 wants systemd, even if unused
        (folder / "slurm.conf").write_text(
            f"""
            ClusterName=check
            SlurmctldHost={host}(127.0.0.1)
            SlurmctldPort={ports.take("slurm")}
            SlurmUser=root
            AuthInfo=socket={folder}/munge.socket
            StateSaveLocation={folder}/state
            SlurmdSpoolDir={folder}/spool-%n
            SlurmctldPidFile={folder}/slurmctld.pid
            SlurmdPidFile={folder}/%n.pid
            SlurmctldLogFile={folder}/slurmctld.log
            SlurmdLogFile={folder}/%n.log
            SlurmdParameters=config_overrides
            ProctrackType=proctrack/linuxproc
            TaskPlugin=task/none
            SelectType=select/linear
            MailProg=/bin/true
            PartitionName=all Nodes=ALL Default=YES
            """
            + "".join(
                f"NodeName={name} NodeHostname={host} NodeAddr=127.0.0.1 Port={ports.take('slurm')} CPUs=2\n"
                for name in self.names
            )
        )
        subprocess.run(["mungekey", "--create", f"--keyfile={folder}/munge.key"], check=True)
        files = {"key-file": "key", "socket": "socket", "pid-file": "pid", "seed-file": "seed"}
        self._start("munged", "-F", "-f", *(f"--{name}={folder}/munge.{end}" for name, end in files.items()))
        try:
            eventually((folder / "munge.socket").exists)
            self._start("slurmctld", "-D")
            for name in self.names:
                self._start("slurmd", "-D", "-N", name)
            eventually(self.is_idle, what="Slurm's nodes")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for daemon in reversed(self._daemons):
            daemon.terminate()
            daemon.wait()

    def _start(self, *command):
        with (self.folder / "daemons.log").open("ab") as log:
            self._daemons.append(subprocess.Popen(command, env=self.env, stdout=log, stderr=log))

    def ask(self, *command) -> str:
        return subprocess.run(command, env=self.env, capture_output=True, text=True).stdout.strip()

    def is_idle(self) -> bool:
        return self.ask("sinfo", "-h", "-o", "%t %D") == f"idle {len(self.names)}"

    def await_idle(self) -> None:
        eventually(lambda: self.is_idle() and not self._steps(), what="the end of every step")

    def cancel_all(self) -> None:
        """And wait: a step whose `slurmd` stops before it hears of this runs on for good."""
        self.ask("scancel", f"--user={USER}")
        self.await_idle()

    def _steps(self) -> list[psutil.Process]:
        found = []
        for each in psutil.process_iter():
            with contextlib.suppress(psutil.Error):
                if each.name() == "slurmstepd" and each.environ().get("SLURM_CONF") == self.env["SLURM_CONF"]:
                    found.append(each)
        return found

    def start(self, *command, cwd, env) -> subprocess.Popen:
        """As a user with no rights."""
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        nobody = {"user": USER, "group": USER, "extra_groups": []}
        return subprocess.Popen(
            list(map(str, command)), cwd=cwd, env=self.env | env, text=True, **pipes, **nobody
        )
