"""Imports and `--save-as` before, during and after a rolling upgrade from the last release."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.api.collections import BeginImport
from medoid.errors import Unavailable
from tests.release.keepsakes import Keepsakes
from tests.release.rolling import Upgrading, lose_catalog_of, reaching, whole_machines
from tests.support.cluster import eventually


def rows(ids):
    return pa.table({"id": list(ids), "vector": [[1.0, each] for each in ids]})


def test_imports_across_an_upgrade(release, old, tmp_path):
    def imported(run, first, **options):
        pq.write_table(rows(range(first, first + 10)), tmp_path / f"{first}.pq")
        return run("import", "notes", f"{first}.pq", **options)

    def saved(run, name, **options):
        return run("dedup", "notes", "--threshold", 0.9, "--partial", "--save-as", name, **options)

    def notes(url=None):
        return medoid.Client(url or rig.urls, rig.token, rig.ca_file).collection("notes")

    def begun(first):
        name = notes().begin_import(BeginImport(fingerprint=str(first))).import_id
        notes().send_rows(rows(range(first, first + 10)), {"import_id": name, "part": 0})
        return name

    def firsts():
        return {each // 10 * 10 for each in notes().select(1000).ids}

    def is_named(import_id):
        return f"{import_id} into notes" in keepsakes.new("status", code=None).stdout

    with Upgrading(tmp_path, release, has_location=True) as rig:
        rig.start(rig.seats())
        rig.wait_healthy()
        keepsakes = Keepsakes(tmp_path, release, reaching(rig.urls, rig.token, rig.ca_file))
        imported(keepsakes.old, 0)
        left, finished = begun(10), begun(20)
        keepsakes.back_up(keepsakes.old, [])

        *most, last = whole_machines(rig)
        for seats in most[:2]:
            rig.upgrade(seats)
        keepsakes.wait_healthy()
        new_url, _, old_url = rig.urls
        with pytest.raises(Unavailable, match="upgrade"):
            message = BeginImport(fingerprint="early")
            notes(new_url)._call("POST", "imports", reply=dict, message=message, patience=1)
        notes(old_url).finish_import(finished)
        imported(keepsakes.old, 30)
        with ThreadPoolExecutor(2) as pool:
            waiting = [
                pool.submit(imported, keepsakes.new, 40, code=None),
                pool.submit(saved, keepsakes.new, "meanwhile", url=new_url, code=None),
            ]
            rig.upgrade(most[2])
            rig.upgrade(last)
            keepsakes.wait_healthy()
        if waiting[0].result().returncode:
            imported(keepsakes.new, 40)
        if waiting[1].result().returncode:
            saved(keepsakes.new, "meanwhile")

        eventually(lambda: is_named(left), what="the note")
        assert notes().imports() == []
        imported(keepsakes.old, 50)
        saved(keepsakes.old, "later")
        assert firsts() == {0, 10, 20, 30, 40, 50}

        lose_catalog_of(rig, keepsakes)
        keepsakes.new("catalog", "restore", keepsakes.backups[0][0], "--with-tokens")
        eventually(lambda: is_named(left) and is_named(finished), what="the note")
        assert notes().imports() == []
        assert firsts() >= {0, 10, 20}
