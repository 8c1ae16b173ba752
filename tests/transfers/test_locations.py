"""The nodes touch only what an admin has allowed for the team. Every target here is the test's own."""

import asyncio
import threading
from unittest.mock import AsyncMock, Mock

import pytest

import medoid
from medoid.api.locations import LocationInfo, is_inside, location_url
from medoid.coordinator.transfers.locations import Locations
from tests.support.bare_http import plain
from tests.support.cluster import team_client
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


@pytest.mark.parametrize(
    "rest",
    [
        "-old/a",
        "/../b",
        "/a/..",
        "/%2e%2e/b",
        "/%252e%252e/b",
        "/..%2fb",
        "/..\\b",
        "/..;/b",
        "/a::/b",
        "/.\t./b",
    ],
)
def test_no_spelling_leads_out_of_a_location(rest):
    allowed = {location_url("HTTP://Host:80/data")}
    assert all(is_inside(f"http://host/data{sound}", allowed) for sound in ("", "/a..b/*.npy", "/a?x=/../"))
    assert not is_inside(f"http://host/data{rest}", allowed)


def test_a_location_is_one_protocol_and_host():
    others = (
        "https://host",
        "http://host:81",
        "http://host.x",
        "http://host@x",
        "simplecache::http://host",
        "a",
    )
    assert not any(is_inside(f"{start}/a", {location_url("http://host")}) for start in others)
    for url in (
        "",
        "data",
        "s3://",
        "file://host/a",
        "sftp://host/a",
        "zip://a::file:///b",
        "http://u:p@host/",
    ):
        with pytest.raises(medoid.BadRequest):
            location_url(url)


def refused(client, name, path, cause="", **options):
    with pytest.raises(medoid.Forbidden, match=cause or None):
        client.import_files(name, path, read_by="nodes", **options)
    assert name not in [each.name for each in client.collections()]


def test_a_location_is_one_teams_and_only_an_admin_gives_it(cluster, client, name, shared):
    write_points(shared / "a.parquet", range(10))
    team, other = team_client(cluster, team="mine"), team_client(cluster, team="mine2")
    refused(team, name, shared, "no location")
    with pytest.raises(medoid.Forbidden):
        team.allow_location(shared, team="mine")
    for each in "mine", "mine2":
        client.allow_location(shared, team=each)
    assert [each.team for each in team.locations()] == ["mine"]
    done = team.import_files(name, shared)
    assert client.collection(name).info.owner == "mine" and not other.transfers()
    for act in lambda: other.transfer(done.transfer), lambda: other.submit_import(name, shared):
        with pytest.raises(medoid.Forbidden, match="only team 'mine'"):
            act()


def test_no_link_leads_out(client, name, shared, tmp_path, caplog):
    write_points(outside := tmp_path / "shared-not/a.parquet", range(10))
    write_points(shared / "real/a.parquet", range(5))
    for link, target in {
        "one/a.parquet": outside,
        "two/x": outside.parent,
        "sound/x": shared / "real",
    }.items():
        (shared / link).parent.mkdir()
        (shared / link).symlink_to(target)
    for path in "one/a.parquet", "one", "two", "two/*/*.parquet", "../shared-not", "two/x/../shared-not":
        refused(client, name, f"{shared}/{path}")
    refused(client, name, shared / "real", metadata=outside)
    assert client.import_files(name, shared / "sound").transfer
    assert not client.import_files(name, shared / "one").transfer
    assert "this client reads the files itself" in caplog.text


def test_the_clusters_own_folders_are_in_no_location(cluster, client, name, shared):
    team = team_client(cluster, team="insider")
    client.allow_location(cluster.dir, shared, team="insider")
    (shared / "link").symlink_to(cluster.data_dir("node-1"))
    for folder in (
        cluster.data_dir("node-0"),
        cluster.home.recovery,
        cluster.home.credentials,
        shared / "link",
    ):
        refused(team, name, folder, "the cluster's own|no location")


@pytest.mark.parametrize(("own", "other"), [("s3", "s3"), ("s3", "s3a"), ("gcs", "gs"), ("az", "abfs")])
async def test_the_recovery_location_is_barred_under_each_name_of_its_protocol(own, other):
    locations = Locations(Mock(config=Mock(recovery=f"{own}://bucket/recovery")))
    locations.of = AsyncMock(return_value=[LocationInfo(url=f"{other}://bucket/", team="a", write=True)])
    assert f"{other}://bucket/recovery/" in (await locations.reach("a", [f"{other}://bucket/rows"])).barred
    with pytest.raises(medoid.Forbidden):
        await locations.reach("a", [f"{other}://bucket/recovery/out"], write=True)


def test_a_read_token_cannot_stop_its_teams_import(cluster, client, name, web, tmp_path):
    writer, reader = (team_client(cluster, role, "mixed") for role in ("write", "read"))
    client.allow_location(f"{web.url}/shared", team="mixed")
    write_points(tmp_path / "shared/a.parquet", range(5))
    go_on = threading.Event()
    web.intercept = lambda _: go_on.wait(120) and None
    transfer = writer.submit_import(name, f"{web.url}/shared/a.parquet")
    try:
        with pytest.raises(medoid.Forbidden, match="role write"):
            reader.transfer(transfer.id).cancel()
    finally:
        go_on.set()
    assert transfer.wait().rows == 5


def test_no_redirect_or_listing_leads_out(client, name, web, tmp_path):
    write_points(tmp_path / "private/a.parquet", range(10))
    write_points(tmp_path / "shared/real.parquet", range(5))
    (tmp_path / "shared/paged").mkdir()
    (tmp_path / "shared/paged/index.html").write_text('<a rel="next" href="/private/">next</a>')
    moved = {"/shared/out.parquet": "/private/a.parquet", "/shared/in.parquet": "/shared/real.parquet"}
    moved["/shared/up.parquet"] = "/shared/%2e%2e/private/a.parquet"
    web.intercept = lambda request: request.path in moved and (302, {"Location": moved[request.path]})
    for path in "out.parquet", "up.parquet", "paged/*.parquet":
        refused(client, name, f"{web.url}/shared/{path}")
    assert not [path for _, path in web.asked if "private" in path]
    assert client.import_files(name, f"{web.url}/shared/in.parquet", read_by="nodes").rows == 5


@pytest.mark.real
def test_credentials_reach_neither_the_catalog_nor_a_log(cluster, client, name, web, tmp_path):
    async def catalog():
        async with cluster.etcd() as store:
            return repr(await store.scan(""))

    write_points(tmp_path / "shared/a.parquet", range(5))
    urls = (
        f"{web.url}/shared/a.parquet?key=hunter2",
        f"{web.url.replace('//', '//me:hunter2@')}/shared/a.parquet",
    )
    for url in urls:
        replies = [
            plain(cluster, "POST", f"collections/{name}/transfers/import", {"paths": [url]}),
            plain(cluster, "POST", "locations", {"urls": [url], "team": "admin"}),
        ]
        assert [(each.status, b"hunter2" in each.data) for each in replies] == [(403, False), (400, False)]
        assert not client.import_files(name, url).transfer
    assert "hunter2" not in asyncio.run(catalog()) + repr(cluster.log("node", "coordinator"))


@pytest.mark.parametrize("place", ["{}/My%20Data", "http://127.0.0.1:9{}/My%2520Data%23"])
def test_a_location_is_changed_by_the_url_that_is_listed(client, tmp_path, place):
    def listed():
        return [each for each in client.locations() if str(tmp_path) + "/" in each.url]

    client.allow_location(place.format(tmp_path), team="admin", write=True)
    client.allow_location(listed()[0].url, team="admin")
    assert [each.write for each in listed()] == [False]
    client.revoke_location(listed()[0].url, team="admin")
    assert not listed()


def test_the_nodes_read_a_location_with_an_escape_in_its_name(client, name, tmp_path):
    write_points(tmp_path / "My%20Data/a.parquet", range(3))
    client.allow_location(str(tmp_path / "My%20Data"), team="admin")
    assert client.import_files(name, tmp_path / "My%20Data").transfer
