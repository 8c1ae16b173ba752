"""What Slurm tells a task about its job step."""

import os
import re
import shutil
from dataclasses import dataclass
from typing import Self

from medoid.cli.launcher import box


@dataclass(frozen=True, kw_only=True)
class Task:
    rank: int = 0
    tasks: int = 1
    machines: int = 1
    step: str = ""
    """The same for all tasks of a step, and for no others. Empty unless `srun` started this process."""
    machine: str = "local"
    cores: int
    memory: int
    """For the work of its nodes, as their `--memory`."""

    @classmethod
    def of_this_process(cls) -> Self:
        env = os.environ
        sharing = len(env.get("SLURM_GTIDS", "").split(","))
        granted = int(env.get("SLURM_CPUS_ON_NODE", 0))
        mebibytes = int(env.get("SLURM_MEM_PER_NODE", 0)) or int(env.get("SLURM_MEM_PER_CPU", 0)) * granted
        cores = min(box.default_cores(), max(granted // sharing, 1) if granted else 1 << 20)
        memory = min(box.default_memory(), (mebibytes << 20) // 2 or 1 << 60) // sharing
        if "SLURM_STEP_NUM_TASKS" not in env:  # a batch script has the job's variables, and is alone
            return cls(cores=cores, memory=memory)
        names = ("CLUSTER_NAME", "JOB_ID", "RESTART_COUNT", "STEP_ID")
        return cls(
            rank=int(env["SLURM_PROCID"]),
            tasks=int(env["SLURM_STEP_NUM_TASKS"]),
            machines=int(env.get("SLURM_STEP_NUM_NODES", env["SLURM_STEP_NUM_TASKS"])),
            step=re.sub(r"[^\w.]", "_", ".".join(env.get(f"SLURM_{name}", "0") for name in names)),
            machine=env["SLURMD_NODENAME"],
            cores=cores,
            memory=memory,
        )


def idle_machines() -> int:
    """Of a job whose script has left out `srun`."""
    return 0 if "SLURM_STEP_NUM_TASKS" in os.environ else int(os.environ.get("SLURM_JOB_NUM_NODES", 1)) - 1


def on_each_machine(name: str) -> list[str]:
    """The words that run a command in a second step, beside this one. None if that cannot be done."""
    if not (srun := shutil.which("srun")) or not (machines := os.environ.get("SLURM_STEP_NODELIST")):
        return []
    count = os.environ["SLURM_STEP_NUM_NODES"]
    where = f"--nodelist={machines}", f"--nodes={count}", f"--ntasks={count}", "--ntasks-per-node=1"
    takes_nothing = "--overlap", "--cpus-per-task=1", "--cpu-bind=none", "--gres=none", "--mpi=none"
    return [srun, f"--job-name={name}", *where, *takes_nothing, "--kill-on-bad-exit=0", "--wait=0"]
