"""A catalog that may have been restored elsewhere calls no work stored, and no snapshot fresh."""

import shutil

import pytest

from medoid.errors import Unavailable
from tests.support.cluster import eventually
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


def test_only_what_is_true_of_any_catalog_is_served(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, coordinators=1)
    client = cluster.client()
    write_points(tmp_path / "files/a.parquet", range(20))
    client.allow_location(tmp_path / "files", team="admin")
    transfer = client.import_files("rows", tmp_path / "files").transfer
    (rows := client.collection("rows")).snapshot("v1")
    plain, saving = rows.submit(2, snapshot="v1"), rows.submit(2, snapshot="v1", save_as="picks")
    eventually(lambda: plain.poll().state == saving.poll().state == "done", 120)

    def is_served(request):
        method, path = request.split()
        try:
            cluster.transport().request(method, f"/v1/{path}", patience=0).read()
        except Unavailable as error:
            assert "restored elsewhere" in str(error), request
            return False
        return True

    of = "GET collections/rows"
    lasting = [of, f"{of}/snapshots", f"GET jobs/{plain.id}", f"GET jobs/{plain.id}/result"]
    claims = [
        *("GET transfers", f"GET transfers/{transfer}", f"{of}/known-files"),
        *("GET jobs", f"GET jobs/{saving.id}", f"GET jobs/{saving.id}/result", f"DELETE jobs/{saving.id}"),
        *(f"{of}/describe", f"{of}/describe?snapshot=v1&with=picks", f"{of}/fresh-snapshot"),
        *(f"{of}/snapshots/v1/{how}?with=picks" for how in ("rows", "export")),
    ]
    assert all(map(is_served, lasting + claims))
    shutil.move(cluster.home.recovery, tmp_path / "unmounted")
    cluster.kill("node-0", "node-1")
    eventually(lambda: not is_served(claims[0]))
    assert list(filter(is_served, lasting + claims)) == lasting
