"""What a team and an operator have from an earlier command line: files, tokens, results and backups."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import medoid
from tests.release.earlier import FIRST, ROOT
from tests.support.cluster import MEDOID, eventually

SAMPLE = ROOT / "docs/sample"
_WHERE, _EXCLUDED = "label != 'bag'", SAMPLE / "evaluation.txt"
_REQUEST = ["--where", _WHERE, "--exclude", _EXCLUDED]
_PURGE = ["delete", "images", "--ids", "old.parquet", "--purge"]


def _scored_in_process(ids):
    files = SAMPLE / "january"
    points = medoid.Points.read(files / "img_emb", metadata=files / "metadata", id_column="key", partitions=3)
    return points.score(ids, where=_WHERE, exclude=_EXCLUDED.read_text().split())


class Keepsakes:
    def __init__(self, folder, release, env):
        self._folder, self._release, self._env = folder, release, env
        self._purges = []
        self.backups = []
        """Each backup's file, and the workload's snapshots that it must hold."""

    def old(self, *args, **options):
        return self._run(self._release.command, args, **options)

    def new(self, *args, **options):
        return self._run(MEDOID, args, **options)

    def _run(self, program, args, code=0, token=None, url=None, timeout=300):
        own = {"MEDOID_TOKEN": token, "MEDOID_URL": url}
        env = self._env | {name: value for name, value in own.items() if value}
        command = [*program, *map(str, args)]
        done = subprocess.run(
            command, env=env, cwd=self._folder, capture_output=True, text=True, timeout=timeout
        )
        assert code in (None, done.returncode), (
            f"{args} exited {done.returncode}:\n{done.stdout}{done.stderr}"
        )
        return done

    def wait_healthy(self):
        """As either release's operations.md says, with one wait for the whole cluster."""
        eventually(lambda: not self.old("status", code=None).returncode, 180, "the old status to pass")
        self.new("status", "--wait", "--timeout", 180)

    def processes_up(self):
        status = json.loads(self.new("status", "--json", code=None).stdout or "{}")
        return sum(process["up"] for process in status.get("processes", []))

    def make(self):
        create = ("token", "create", "--team", "curators", "--role", "write")
        self._token, self._revoked = (self.old(*create).stdout.strip() for _ in range(2))
        self.old("token", "revoke", self._revoked)
        self._import("january")
        self.old("snapshot", "create", "images", "january", token=self._token)
        outputs = ["--columns", "url,label", "--out", "old.parquet", "--assignments", "assigned.parquet"]
        select = ["select", "images@january", "-k", 200, *_REQUEST, *outputs, "--json"]
        self._result = json.loads(self.old(*select, token=self._token).stdout)
        self._import("february")
        self._notes = set(range(50))
        rows = {"id": range(50), "vector": [[1.0, number] for number in range(50)]}
        pq.write_table(pa.table(rows), self._folder / "notes.pq")
        self.old("import", "notes", "notes.pq")

    def purge_a_note(self, run, **options):
        """It goes on through whatever follows. No restore may bring the row back."""
        note = self._notes.pop()
        (file := self._folder / f"takedown-{note}.txt").write_text(f"{note}\n")
        command = ["delete", "notes", "--ids", file, "--purge"]
        self._purges.append(ThreadPoolExecutor(1).submit(run, *command, timeout=900, **options))

    def begin_an_old_purge(self, old_url):
        """Through that coordinator alone, as a client asks any that it knows. Returns once it is taken."""
        self.purge_a_note(self.old, url=old_url)
        # The purge may retire the snapshot under that job.
        eventually(lambda: self._notes_left(code=None) == self._notes, 180, "the purge's delete")

    def _notes_left(self, code=0):
        return set(map(int, self.new("select", "notes", "-k", 50, code=code).stdout.split()))

    def await_purges(self):
        for purge in self._purges:
            purge.result()

    def _import(self, month):
        files = [
            SAMPLE / month / "img_emb",
            "--metadata",
            SAMPLE / month / "metadata",
            "--id-column",
            "key",
        ]
        self.old("import", "images", *files, "--partitions", 3, token=self._token)

    def back_up(self, run, snapshots):
        self.backups.append((f"backup-{len(self.backups)}.json", snapshots))
        run("catalog", "backup", self.backups[-1][0], "--keep", 20)

    def check_while_mixed(self, new_url, old_url):
        """A purge that an old coordinator takes must outlast the upgrade."""
        self.purge_a_note(self.new, url=new_url)
        self.begin_an_old_purge(old_url)
        self.new("jobs", "keep", self._result["job"], url=new_url)
        wide = {f"attribute number {number}": [0, 1, 2] for number in range(40)}
        pq.write_table(
            pa.table({"id": [1, 2, 3], "vector": [[1.0, 2.0]] * 3, **wide}), self._folder / "wide.pq"
        )
        self.new("import", "wide", "wide.pq", url=old_url)  # ours take none until the upgrade is finished
        self.new("snapshot", "create", "wide", "v1", url=new_url)
        assert len(self.old("select", "wide@v1", "-k", 2, url=old_url).stdout.split()) == 2

    def check_new_requests(self):
        for args in self._new_requests():
            self.new(*args)

    def check_a_name_used_again(self):
        """The first release's client says which collection it means only when it drops one."""
        self.new("import", "again", "notes.pq")
        self.new("collection", "drop", "again")
        self.new("import", "again", "notes.pq")
        change = "snapshot", "create", "again", "v1"
        if self._release is FIRST:
            assert "an earlier collection" in self.old(*change, code=1).stderr
            self.new("describe", "again@v1", code=2)
        else:
            self.old(*change)

    def _new_requests(self):
        yield "select", "images@january", "-k", 20, "--balance", "label"
        yield "jobs", "keep", self._result["job"]

    def check_purge(self):
        self.new("catalog", "release")
        self.new(*_PURGE)
        assert self._rows() == 8000 - len(self._result["ids"])
        self.new("describe", "images@january", code=2)

    def _rows(self):
        return json.loads(self.new("describe", "images", "--json").stdout)["rows"]

    def check_results(self):
        job = self._result["job"]
        for run in (self.old, self.new):
            again = ["jobs", "result", job, "--json", "--assignments", "again.parquet"]
            found = json.loads(run(*again, token=self._token).stdout)
            assert all(found[name] == self._result[name] for name in ("ids", "gains", "value", "columns"))
            tables = (pq.read_table(self._folder / name) for name in ("assigned.parquet", "again.parquet"))
            before, after = (table.sort_by("id") for table in tables)
            assert before.equals(after)
            assert job in run("jobs", "list", token=self._token).stdout
            self._check_report(run, job)
        self._check_report(self.new, "old.parquet")

    def _check_report(self, run, source):
        run("report", source, "--out", "report.html", token=self._token)
        assert self._result["snapshot_digest"] in (self._folder / "report.html").read_text()

    def check_rows_and_tokens(self):
        score = ["score", "images@january", "--ids", "old.parquet", *_REQUEST, "--recompute", "--json"]
        found = json.loads(self.new(*score, token=self._token).stdout)
        assert found["snapshot_digest"] == self._result["snapshot_digest"]
        ours = _scored_in_process(self._result["ids"])
        for name in ("gains", "value"):
            assert found[name] == getattr(ours, name)
            # Bits are promised under one algorithm version. Those before 5 rounded each partition's sums.
            np.testing.assert_array_max_ulp(found[name], self._result[name], maxulp=1)
        assert self._rows() == 8000
        assert self._notes_left() == self._notes
        assert "revoked" in self.new("collection", "list", token=self._revoked, code=2).stderr
