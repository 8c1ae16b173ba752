import subprocess

import psutil
import pytest

from medoid.cli.main import OPERATOR_COMMANDS, USER_COMMANDS
from medoid.client.layout import Home
from medoid.storage.private import locked
from tests.support import forked
from tests.support.cluster import clean_env, eventually, run_medoid


@pytest.mark.parametrize("command", [*USER_COMMANDS, *OPERATOR_COMMANDS])
def test_each_command_also_starts_in_a_fresh_python(command):
    """A parent that has imported everything would hide an import that works only after another."""
    assert run_medoid(command, "--help", env=clean_env(), fresh=True).stdout.startswith("Usage: medoid")


@pytest.mark.parametrize("words", [["down"], ["status"], ["nonsense"], ["select", "absent.npy", "-k", 1]])
def test_a_fork_answers_as_a_fresh_python_does(words, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    env = clean_env() | {"MEDOID_DIR": "here"}
    assert forked.can_run(words, env)
    fork, fresh = (run_medoid(*words, env=env, code=None, fresh=fresh) for fresh in (False, True))
    assert (fork.returncode, fork.stdout, fork.stderr) == (fresh.returncode, fresh.stdout, fresh.stderr)


def test_servers_and_commands_with_settings_of_their_own_are_not_forked():
    assert not forked.can_run(["node"], clean_env())
    assert not forked.can_run(["select"], clean_env() | {"MEDOID_KERNEL": "other"})


def test_a_command_that_runs_out_of_time_is_killed(tmp_path):
    def forks():
        """Each has a process above it, which has the parent above it."""
        family = psutil.Process().children(recursive=True)
        return set(family) - set(psutil.Process().children())

    env = clean_env() | {"MEDOID_DIR": str(tmp_path)}
    Home(tmp_path).record.write_text("{}")
    before = forks()
    with locked(tmp_path):  # for which `down` waits
        with pytest.raises(subprocess.TimeoutExpired):
            run_medoid("down", env=env, timeout=0.01)
        eventually(lambda: forks() <= before, what="the command to end")
