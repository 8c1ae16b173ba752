"""`medoid run` under a real Slurm, as a user with no rights. Run it through `make slurm-check`.

Every user must be able to read the checkout, and to run its Python.
"""

import contextlib
import json
import os
import shutil
import signal
import sys
import tempfile
from pathlib import Path

import psutil
import pyarrow.parquet as pq
import pytest

from medoid.keeper.program import find_etcd
from tests.support.cluster import clean_env, eventually, run_medoid
from tests.support.slurm import USER, Slurm
from tests.support.steps import WAITS, left_over, processes_in, write_shards

NODES = int(os.environ.get("SLURM_CHECK_NODES", 5))
RUN = Path(sys.executable).with_name("medoid"), "run", "--"


@pytest.fixture(scope="module")
def slurm():
    folder = Path(tempfile.mkdtemp())  # pytest's own are closed to other users
    folder.chmod(0o755)
    with Slurm(folder, NODES) as slurm:
        yield slurm
    shutil.rmtree(folder)


class Job:
    def __init__(self, slurm):
        self.slurm = slurm
        self.shared, self.scratch = (Path(tempfile.mkdtemp(dir=slurm.folder)) for _ in range(2))
        for folder in self.shared, self.scratch:
            os.chown(folder, USER, USER)

    def start(self, *command):
        env = {"TMPDIR": str(self.scratch), "MEDOID_ETCD": find_etcd().path}
        self.process = self.slurm.start(*command, cwd=self.shared, env=env)

    def began(self):
        eventually((self.shared / "began").exists, 300)
        return self.slurm.ask("squeue", "-h", "-o", "%i")

    def task(self, rank):
        for process in processes_in(self.scratch):
            own = {"SLURM_STEP_ID": "0", "SLURM_PROCID": str(rank), "SLURM_TASK_PID": str(process.pid)}
            with contextlib.suppress(psutil.NoSuchProcess):  # such as a script's `sleep`
                if own.items() <= process.environ().items():
                    return process
        raise LookupError(rank)

    def ends(self):
        out, errors = self.process.communicate(timeout=600)
        self.slurm.await_idle()
        assert not left_over(self.scratch, self.shared), errors
        return self.process.returncode, out, errors


@pytest.fixture
def job(slurm):
    yield Job(slurm)
    slurm.cancel_all()


@pytest.mark.parametrize("shape", ["-N1", "-N2", f"-N{NODES}", "-N1 -n2", "-N3 -n6"])
def test_the_picks_are_those_of_one_process(job, shape, tmp_path):
    select = "select", "--from", write_shards(job.shared / "rows", [5_000] * 8), "-k", 500, "--partitions", 8
    job.start("srun", *shape.split(), *RUN, *select, "--out", "picks.parquet")
    code, out, errors = job.ends()
    assert code == 0 and out.count("500 picks") == 1, errors
    run_medoid(*select, "--out", tmp_path / "own.parquet", env=clean_env())
    assert pq.read_table(job.shared / "picks.parquet").equals(pq.read_table(tmp_path / "own.parquet"))
    assert (job.shared / "picks.parquet").stat().st_uid == USER


def test_a_batch_script_runs_two_steps_and_hears_of_a_failure(job):
    run = " ".join(map(str, RUN))
    script = f"srun {run} status --json > status; srun -K {run} select --from absent -k 1"
    job.start("sbatch", "--wait", "-N3", "--output=log", f"--wrap={script}")
    assert job.ends()[0] == 2
    nodes = [
        each
        for each in json.loads((job.shared / "status").read_text())["processes"]
        if each["role"] == "node"
    ]
    assert sorted(each["machine"] for each in nodes) == ["n0", "n0", "n1", "n1", "n2", "n2"]
    assert (job.shared / "log").read_text().count("medoid: ") == 1


def _interrupt_twice(job, _):
    job.process.send_signal(signal.SIGINT)
    job.process.stderr.readline()
    job.process.send_signal(signal.SIGINT)


ENDS = {
    "scancel": lambda job, number: job.slurm.ask("scancel", number),
    "scancel of the step": lambda job, number: job.slurm.ask("scancel", f"{number}.0"),  # which is SIGKILL
    "time limit": lambda job, number: job.slurm.ask("scontrol", "update", f"job={number}", "EndTime=now+1"),
    "Ctrl-C": _interrupt_twice,
    "first task killed": lambda job, _: job.task(0).kill(),
    "srun killed": lambda job, _: job.process.kill(),
}


@pytest.mark.parametrize("how", ENDS)
def test_nothing_is_left_however_it_ends(job, how):
    job.start("srun", "-N3", "--time=30", *RUN, sys.executable, "-c", WAITS)
    ENDS[how](job, job.began())
    assert job.ends()[0] != 0


def test_the_command_outlives_another_task(job):
    select = "select", "--from", write_shards(job.shared / "rows"), "-k", 20
    script = 'touch began; until [ -e killed ]; do sleep 0.1; done; "$@"'
    job.start("srun", "-N4", *RUN, "sh", "-c", script, "sh", RUN[0], *select)
    job.began()
    job.task(2).kill()
    (job.shared / "killed").touch()
    assert job.ends()[1] == run_medoid(*select, env=clean_env()).stdout
