"""`medoid run`, as tasks with the environment that srun gives. tests/deploying/check_slurm.py uses Slurm."""

import contextlib
import json
import os
import signal
import socket
import ssl
import subprocess
import sys

import psutil
import pytest

from medoid.cli.launcher import meeting, slurm
from medoid.cli.launcher.ports import ClaimedPorts
from medoid.errors import BadRequest
from medoid.keeper.program import find_etcd
from tests.support.cluster import MEDOID, clean_env, eventually, run_medoid
from tests.support.steps import WAITS, left_over, write_shards


class Step:
    def __init__(self, folder):
        self.shared, self.scratch = folder / "shared", folder / "scratch"
        self.shared.mkdir()
        self.scratch.mkdir()
        self.tasks = {}
        self.invitation = self.shared / f".medoid-run-{os.getuid()}-0.7.0.0"

    def start(self, count, *words, only=None, timeout=120, machine=None):
        env = clean_env() | {
            "PATH": "",  # without srun
            "MEDOID_ETCD": find_etcd().path,
            "TMPDIR": str(self.scratch),
            "SLURM_JOB_ID": "7",
            "SLURM_STEP_ID": "0",
            "SLURM_STEP_NUM_TASKS": str(count),
            "SLURM_CPUS_ON_NODE": "1",
        }
        command = [*MEDOID, "run", "--interface=lo", f"--timeout={timeout}", "--", *map(str, words)]
        for rank in range(count) if only is None else only:
            own = env | {"SLURM_PROCID": str(rank), "SLURMD_NODENAME": machine or f"n{rank}"}
            pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
            self.tasks[rank] = subprocess.Popen(command, env=own, cwd=self.shared, **pipes)

    def ends(self):
        """Each task's exit code, and all their output."""
        said = [task.communicate(timeout=300) for _, task in sorted(self.tasks.items())]
        return [task.returncode for _, task in sorted(self.tasks.items())], *map(
            "".join, zip(*said, strict=True)
        )

    def left_over(self):
        return left_over(self.scratch, self.shared)


@pytest.fixture
def step(tmp_path):
    yield (step := Step(tmp_path))
    for task in step.tasks.values():
        task.kill()
        task.communicate()


def test_two_tasks_pick_what_one_process_does_and_leave_nothing(step):
    rows = write_shards(step.shared / "rows") / "../rows"
    select = "select", "--from", rows, "-k", 40, "--partitions", 5, "--json"
    step.start(2, *select)
    codes, out, errors = step.ends()
    assert codes == [0, 0], errors
    assert not step.left_over()
    found, expected = json.loads(out), json.loads(run_medoid(*select, env=clean_env()).stdout)
    assert not found["job"].startswith("local") and "itself" not in errors
    for name in "ids", "gains", "value", "snapshot_digest":
        assert found[name] == expected[name]


_SCRIPT = """
import os, pathlib, subprocess, sys, time
import medoid
medoid.Client().allow_location("file:///", team="admin", write=True)
pathlib.Path("began").touch()
while not pathlib.Path("killed").exists():
    time.sleep(0.1)
for words in ["dedup", "--threshold=0.7"], ["match", "--against=rows/part-1.npy", "--top=9"]:
    subprocess.check_call([sys.executable, "-m", "medoid", *words, "--from=rows", f"--out={words[0]}.csv"])
assert [each.write for each in medoid.Client().locations()] == [True]
print("collections:", medoid.Client().collections(), "umask:", os.umask(0))
subprocess.Popen([sys.executable, "-c", "import time; time.sleep(600)"], start_new_session=True)
sys.exit(7)
"""


def test_a_script_outlives_a_killed_task_and_its_exit_code_is_passed_on(step, tmp_path):
    rows = write_shards(step.shared / "rows")
    os.umask(umask := os.umask(0o077))
    step.start(4, sys.executable, "-c", _SCRIPT)
    eventually((step.shared / "began").exists, 200)
    step.tasks[2].kill()
    (step.shared / "killed").touch()
    codes, out, errors = step.ends()
    assert codes == [7, 0, -signal.SIGKILL, 0], errors
    assert f"collections: [] umask: {umask}" in out
    eventually(lambda: not step.left_over())
    for words in ["dedup", "--threshold=0.7"], ["match", f"--against={rows}/part-1.npy", "--top=9"]:
        run_medoid(*words, "--from", rows, "--out", tmp_path / "own.csv", env=clean_env())
        found = (step.shared / f"{words[0]}.csv").read_text()
        assert sorted(found.splitlines()) == sorted((tmp_path / "own.csv").read_text().splitlines())


_LABELS = """
import medoid
print(*sorted(each.name for each in medoid.Client().status().processes if each.role == "node" and each.up))
"""


def test_no_task_but_the_first_can_hold_two_copies_of_a_file(step):
    step.start(2, sys.executable, "-c", _LABELS, machine="a")
    codes, out, errors = step.ends()
    assert (codes, out.split()) == ([0, 0], ["a-0-0", "a-1-0", "a:0-0-0", "a:1-0-0"]), errors


def test_the_first_task_stands_in_for_one_that_dies_before_its_nodes_have_joined(step):
    step.start(3, sys.executable, "-c", _LABELS)
    eventually(
        lambda: any("node" in it.cmdline() for it in psutil.Process(step.tasks[2].pid).children()), 200
    )
    step.tasks[2].kill()
    codes, out, errors = step.ends()
    assert codes == [0, 0, -signal.SIGKILL] and {"n0-0-0", "n1-1-0"} < set(out.split()), errors


@pytest.mark.parametrize(("number", "code"), [(signal.SIGTERM, 143), (signal.SIGKILL, -signal.SIGKILL)])
def test_all_ends_with_the_first_task(step, number, code):
    step.start(2, sys.executable, "-c", WAITS)
    eventually((step.shared / "began").exists, 200)
    step.tasks[0].send_signal(number)
    assert step.ends()[0] == [code, 0]
    eventually(lambda: not step.left_over())


def test_a_stranger_cannot_join_and_a_bad_command_is_refused_once(step):
    step.start(2, "select", "--nonsense", only=[0])
    invited = json.loads(eventually(lambda: step.invitation.exists() and step.invitation.read_text()))
    assert step.invitation.stat().st_mode & 0o777 == 0o600
    tls = ssl.create_default_context(cadata=invited["authority"]["ca.pem"])
    with tls.wrap_socket(
        socket.create_connection(("127.0.0.1", invited["port"])), server_hostname="localhost"
    ) as line:
        line.sendall(b'["Bearer guess", {"rank": 1, "machine": "other", "cores": 1}]\n')
        assert line.recv(1) == b""
    assert step.tasks[0].poll() is None
    step.start(2, "select", "--nonsense", only=[1])
    codes, _, errors = step.ends()
    assert codes == [2, 0] and errors.count("--nonsense") == 1
    assert not step.left_over()


def test_an_invitation_that_others_can_read_is_not_followed(step):
    step.invitation.touch()
    step.invitation.chmod(0o644)
    step.start(2, "status", only=[1])
    codes, _, errors = step.ends()
    assert codes == [2] and "cannot hold a secret" in errors


@pytest.mark.parametrize(("rank", "cause"), [(0, "1 of 2 tasks have not called"), (1, "set --shared")])
def test_a_task_that_stays_alone_says_why(step, rank, cause):
    step.start(2, "status", only=[rank], timeout=0.5)
    codes, _, errors = step.ends()
    assert codes == [3] and cause in errors
    assert not step.left_over()


_AWAITS_ALL = """
import pathlib, subprocess, sys
pathlib.Path("began").touch()
subprocess.check_call([sys.executable, "-m", "medoid", "status", "--wait", "--nodes=5"])
"""


def test_the_command_begins_without_tasks_that_are_late_or_paused_and_takes_them_in_later(step):
    words = 5, sys.executable, "-c", _AWAITS_ALL
    step.start(*words, only=[0, 3])
    eventually(lambda: _is_connected(step.tasks[3]), 100)
    step.tasks[3].send_signal(signal.SIGSTOP)
    step.start(*words, only=[1, 2])
    eventually((step.shared / "began").exists, 110)  # sooner than the timeout
    step.tasks[3].send_signal(signal.SIGCONT)
    step.start(*words, only=[4])
    codes, out, errors = step.ends()
    assert codes == [0] * 5 and "5 of 5 nodes" in out and "have not called" in errors, errors
    assert not step.left_over()


def _is_connected(task):
    return any(each.raddr for each in psutil.Process(task.pid).net_connections("tcp"))


def test_the_tasks_of_a_machine_never_choose_the_same_port():
    with contextlib.ExitStack() as stack:
        tasks = [stack.enter_context(contextlib.closing(ClaimedPorts())) for _ in range(600)]
        assert len({each.take("node") for each in tasks}) == len(tasks)


async def test_no_task_waits_for_an_invitation_that_cannot_be_written(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "access", lambda *_: False)  # root may write anywhere
    with pytest.raises(BadRequest, match="another --shared"):
        await meeting.call(tmp_path / "invitation", tmp_path, meeting.Hello(1, "n1", 1), 0)


def test_one_task_reads_files_in_process(step):
    step.start(1, "select", "--from", write_shards(step.shared / "rows"), "-k", 3, "--json")
    assert json.loads(step.ends()[1])["job"].startswith("local")


def test_a_task_takes_only_its_part_of_what_slurm_has_granted(monkeypatch):
    monkeypatch.setattr(slurm.box, "default_cores", lambda: 64)
    monkeypatch.setattr(slurm.box, "default_memory", lambda: 256 << 30)
    for name, value in {"CPUS_ON_NODE": "8", "GTIDS": "2,3", "MEM_PER_CPU": "1024"}.items():
        monkeypatch.setenv(f"SLURM_{name}", value)
    assert slurm.Task.of_this_process() == slurm.Task(cores=4, memory=2 << 30)
