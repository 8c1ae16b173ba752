"""Each version of etcd is given the safety checks in its own words, or is refused by name."""

import json
import sys

import pytest

from medoid.keeper.program import find_etcd
from tests.support.cluster import Cluster, eventually

# Claims a version, records how it was started, and has the real etcd do the work.
STAND_IN = """#!{python}
import json, os, sys
flags = sys.argv[1:]
if any(flag.startswith("--{unknown}=") for flag in flags):
    sys.exit("flag provided but not defined: -{unknown}")
if "--version" in flags:
    print("etcd Version: {version}")
    sys.exit()
with open(sys.argv[0] + ".flags", "w") as file:
    json.dump(flags, file)
own = ("--feature-gates", "--peer-skip", "--experimental")
os.execv({real!r}, ["etcd", *(flag for flag in flags if not flag.startswith(own))])
"""


def stand_in(folder, version, unknown="nothing"):
    path = folder / "etcd"
    real = find_etcd().path
    path.write_text(STAND_IN.format(python=sys.executable, version=version, unknown=unknown, real=real))
    path.chmod(0o700)
    return {"MEDOID_ETCD": str(path)}


@pytest.mark.parametrize("version", ["3.3.25", "3.4.3", "3.8.0-alpha.0", "3.10.1", "4.0.0"])
def test_an_unknown_version_is_refused_by_name(tmp_path, version):
    with Cluster(tmp_path / "cluster") as cluster:
        refusal = cluster.run("up", env=stand_in(tmp_path, version), code=2).stderr
        assert f"is etcd {version.partition('-')[0]}" in refusal
        assert cluster.layout is None


@pytest.mark.parametrize(
    ("version", "expected"),
    [
        ("3.4.7", "--experimental-initial-corrupt-check=true"),
        ("3.5.30", "--experimental-initial-corrupt-check=true"),
        ("3.6.0", "--feature-gates=InitialCorruptCheck=true"),
        ("3.7.1", "--feature-gates=InitialCorruptCheck=true"),
    ],
)
def test_each_series_is_told_to_compare_in_its_own_words(tmp_path, monkeypatch, version, expected):
    monkeypatch.setenv("MEDOID_ETCD", stand_in(tmp_path, version)["MEDOID_ETCD"])
    program = find_etcd()
    command = program.command(program.own_flags(compare=True))
    assert expected in command
    assert any("experimental" in flag for flag in command) == (version < "3.6")


def test_a_member_keeps_its_seat_and_disk_when_its_program_will_not_do(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, coordinators=1)
    _, series, patch = find_etcd().version
    database = cluster.data_dir("etcd-1") / "member/snap/db"
    cluster.kill("etcd-1")
    before = database.read_bytes()

    strict = stand_in(tmp_path, f"3.{series}.{patch}", unknown="pre-vote")
    assert "not defined: -pre-vote" in cluster.run("up", env=strict, code=3).stderr
    distant = stand_in(tmp_path, "3.7.1" if series < 6 else "3.4.23")
    assert f"the other members run 3.{series}" in cluster.run("up", env=distant, code=3).stderr
    assert database.read_bytes() == before

    cluster.run("up", env=stand_in(tmp_path, f"3.{series}.{patch}"))
    flags = eventually(lambda: json.loads((tmp_path / "etcd.flags").read_text()))
    assert any("corrupt" in flag.lower() for flag in flags)
