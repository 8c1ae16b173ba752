"""Work that outlives its request stops when its token or its location is taken away."""

import asyncio
import base64
import contextlib
import os
import secrets
import threading
from unittest import mock

import pytest

import medoid
from medoid.api.jobs import Submit
from medoid.api.transfers import ImportFiles
from medoid.catalog.data import COLLECTIONS, PARTS
from medoid.catalog.jobs import driving
from medoid.catalog.layout import digest_of
from medoid.catalog.tokens import digest, id_of
from medoid.catalog.transfers import DRIVERS, FORMER, LOCATIONS, REVOCATIONS, Location
from medoid.coordinator.http.old_work import cancel_old_work
from medoid.coordinator.jobs import run as job_run
from medoid.coordinator.jobs.executor import Executor
from medoid.coordinator.jobs.service import Jobs
from medoid.coordinator.transfers import service
from medoid.coordinator.transfers.importing import ImportRequest
from medoid.net.loops import running
from medoid.protocol.release import LEAST_BESIDE
from medoid.rows.selection import Selection
from tests.data.helpers import coordinator
from tests.support.cluster import eventually
from tests.support.purging import scan
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated


class Team:
    """It has a folder with a file, and a collection of those rows under the team's name."""

    def __init__(self, cluster, name, folder):
        self.cluster, self.name, self.folder = cluster, name, folder
        asked = {"team": name, "role": "write"}
        self.token = cluster.transport().call("POST", "/v1/tokens", message=asked)["token"]
        self.admin, self.client = cluster.client(), cluster.client(self.token)
        write_points(folder / "a.parquet", range(20))
        self.admin.allow_location(folder, team=name, write=True)
        assert self.client.import_files(name, folder).transfer

    def lose(self, right):
        if right == "token":
            self.cluster.transport().call("DELETE", f"/v1/tokens/{id_of(self.token)}")
        elif right == "location":
            self.admin.revoke_location(self.folder, team=self.name)
        elif right == "writing":
            self.admin.allow_location(self.folder, team=self.name)
        else:
            self.admin.allow_location(self.folder / "other", team=self.name)
            self.admin.revoke_location(self.folder / "other", team=self.name)

    def lose_before_commit(self, store, right, key):
        """Of the first write whose operations have that key."""
        commit, lost = store._commit, []

        async def held(when, then, otherwise):
            if not lost and any(key in each for each in keys_put(then)):
                lost.append(await asyncio.to_thread(self.lose, right))
            return await commit(when, then, otherwise)

        store._commit = held
        return lost


def keys_put(ops):
    for op in ops:
        yield from keys_put(op.get("request_txn", {}).get("success", ()))
        if "request_put" in op:
            yield base64.b64decode(op["request_put"]["key"]).decode()


@pytest.fixture
def team(cluster, tmp_path, monkeypatch):
    """A driver in this process never looks by itself, so only its commits can stop it."""
    monkeypatch.setattr(service, "_RECORD_EVERY", 3600)
    monkeypatch.setattr(job_run, "_LOOK_AT_TOKEN_EVERY", 3600)
    return Team(cluster, f"t{secrets.token_hex(4)}", tmp_path / "own")


@contextlib.asynccontextmanager
async def driver(team):
    async with coordinator(team.cluster) as data:
        await data.clock.refresh()
        await data.context.etcd.txn([], [DRIVERS.put(team.name, "this test")])
        yield data, service.Transfers(data)


@pytest.mark.parametrize("key", ["/batches/", "/finished-imports/"])
@pytest.mark.parametrize(
    "right, refusal", [("token", "revoked"), ("location", "no location"), ("writing", ""), ("another", "")]
)
async def test_an_import_commits_nothing_after_it_has_lost(team, right, refusal, key):
    write_points(file := team.folder / "b.parquet", range(20, 25), seed=1)
    async with driver(team) as (data, transfers):
        request = ImportRequest(ImportFiles(paths=[str(file)]), None, False, token=digest(team.token))
        await transfers.submit_import(team.name, team.name, team.name, request)
        lost = team.lose_before_commit(data.context.etcd, right, key)
        await transfers._drive(team.name)
    with pytest.raises(medoid.Error, match=refusal) if refusal else contextlib.nullcontext():
        team.admin.transfer(team.name).wait()
    assert lost and team.admin.collection(team.name).snapshot().rows == (20 if refusal else 25)
    staged = sum(each.rows for each in team.admin.collection(team.name).imports())
    assert staged == (5 if refusal and key != "/batches/" else 0)


@pytest.mark.parametrize(
    "right, refusal",
    [("token", "revoked"), ("location", "no location"), ("writing", "no location"), ("another", "")],
)
async def test_an_export_writes_no_file_after_it_has_lost(team, right, refusal):
    async with driver(team) as (data, transfers):

        async def take():
            return await data.snapshots.take(team.name, "v1"), Selection()

        team.client.collection(team.name).snapshot("v1")
        await transfers.submit_export(team.name, team.name, f"{team.folder}/out", take, digest(team.token))
        lost = team.lose_before_commit(data.context.etcd, right, "/found")
        await transfers._drive(team.name)
    with pytest.raises(medoid.Error, match=refusal) if refusal else contextlib.nullcontext():
        team.admin.transfer(team.name).wait()
    assert lost and any(team.folder.rglob("part*.parquet")) == (not refusal)


@pytest.mark.parametrize(
    "key, staged", [("/collections/", []), ("/batches/", [0]), ("/finished-imports/", [20])]
)
async def test_a_job_saves_nothing_after_its_token_is_revoked(team, key, staged):
    team.client.collection(team.name).snapshot("v1")
    asked = Submit(collection=team.name, snapshot="v1", k=3, job=team.name, save_as=f"{team.name}-picks")
    async with coordinator(team.cluster) as data:
        await data.clock.refresh()
        await data.context.etcd.txn([], [driving(team.name, team.cluster.node_url("node-0"), 0)])
        jobs = Jobs(data.context, data, executor := Executor(data.context, data))
        await jobs.submit(asked, team.name, token=digest(team.token))
        lost, store = team.lose_before_commit(data.context.etcd, "token", key), data.context.etcd
        async with running(executor.crews.run()):
            await job_run.Run(jobs.catalog, data, executor, jobs.requests, await jobs.record(team.name)).task
        stages = [each.record.uid for each in await COLLECTIONS.scan(store) if each.record.stage_of]
        assert [sum(it.record.rows for it in await PARTS.scan(store, uid)) for uid in stages] == staged
    assert lost and team.admin.job(team.name).info.state == "cancelled"
    assert asked.save_as not in [each.name for each in team.admin.collections()]


def test_work_that_waits_ends_with_its_token(team, web, tmp_path):
    write_points(tmp_path / "shared/a.parquet", range(5))
    team.admin.allow_location(f"{web.url}/shared", team=team.name)
    go_on, http = threading.Event(), team.cluster.transport(team.token)
    web.intercept = lambda _: go_on.wait(120) and None
    try:
        transfer = team.client.submit_import(f"{team.name}-new", f"{web.url}/shared/a.parquet")
        never_sent = {"collection": team.name, "against_pieces": 1, "top": 1}
        job = http.call("POST", "/v1/jobs/match", message=never_sent)
        team.lose("token")
        with pytest.raises(medoid.Unauthorized, match="token that started it"):
            team.admin.transfer(transfer.id).wait()
        eventually(lambda: team.admin.job(job["job"]).info.state == "cancelled")
    finally:
        go_on.set()


@pytest.mark.parametrize("revoked", ["before", "after", "both"])
async def test_an_export_that_is_run_again_outlasts_the_first_token(team, revoked):
    asked = {"team": team.name, "role": "write"}
    new = team.cluster.transport().call("POST", "/v1/tokens", message=asked)["token"]
    async with driver(team) as (data, transfers):

        async def take():
            return await data.snapshots.take(team.name, "v1"), Selection()

        team.client.collection(team.name).snapshot("v1")
        folder = f"{team.folder}/out"
        await transfers.submit_export(team.name, team.name, folder, take, digest(team.token))
        if revoked == "before":
            team.lose("token")
        again = await transfers.submit_export(f"{team.name}-again", team.name, folder, take, digest(new))
        team.lose("token")
        if revoked == "both":
            team.cluster.transport().call("DELETE", f"/v1/tokens/{id_of(new)}")
        await transfers._drive(team.name)
    with pytest.raises(medoid.Unauthorized) if revoked == "both" else contextlib.nullcontext():
        assert team.admin.transfer(again.transfer).wait().rows == 20


async def test_a_job_that_is_submitted_again_outlasts_the_first_token(team):
    message = {"team": team.name, "role": "write"}
    new = team.cluster.transport().call("POST", "/v1/tokens", message=message)["token"]
    team.client.collection(team.name).snapshot("v1")
    asked = Submit(collection=team.name, snapshot="v1", k=3, job=team.name, save_as=f"{team.name}-picks")
    async with coordinator(team.cluster) as data:
        await data.clock.refresh()
        await data.context.etcd.txn([], [driving(team.name, nobody := team.cluster.node_url("node-0"), 0)])
        jobs = Jobs(data.context, data, Executor(data.context, data))
        for token in team.token, new:
            await jobs.submit(asked, team.name, token=digest(token))
        team.lose("token")
        await jobs.catalog.resign(team.name, nobody)
    assert len(team.admin.job(team.name).wait().ids) == 3


async def test_work_that_a_release_before_the_last_left_running_is_cancelled(team):
    """It has no token on record."""
    team.client.collection(team.name).snapshot("v1")
    owners = {team.name: team.name, f"{team.name}-other": "other", f"{team.name}-admin": "admin"}
    async with driver(team) as (data, transfers):
        request = ImportRequest(ImportFiles(paths=[str(team.folder)]), None, False)
        await transfers.submit_import(team.name, team.name, team.name, request)
        jobs = Jobs(data.context, data, Executor(data.context, data))
        for job, owner in owners.items():
            await data.context.etcd.txn([], [driving(job, team.cluster.node_url("node-0"), 0)])
            await jobs.submit(Submit(collection=team.name, snapshot="v1", k=3, job=job), owner)
        with (
            mock.patch.multiple(data.context.members, least_release=0, refresh=mock.AsyncMock()),
            mock.patch.object(transfers, "cancel_alone", side_effect=medoid.Unavailable("etcd is away")),
            pytest.raises(medoid.Unavailable),  # or the gate would open with that transfer running
        ):
            await cancel_old_work(
                data.context, mock.Mock(**{"catalog.running": mock.AsyncMock(return_value={})}), transfers
            )
        for least, state in (LEAST_BESIDE, "running"), (LEAST_BESIDE - 1, "cancelled"):
            with mock.patch.multiple(data.context.members, least_release=least, refresh=mock.AsyncMock()):
                await cancel_old_work(data.context, jobs, transfers)
            states = [(await jobs.record(job)).info.state for job in owners]
            assert [(await transfers.get(team.name)).state, *states] == [state] * 4


def test_the_last_of_many_revoked_locations_fences_the_transfers_too(team):
    many = [team.folder / str(number) for number in range(150)]
    team.admin.allow_location(*many, team=team.name)
    for _ in range(2):  # as after one that was cut short
        assert len(team.admin.revoke_location(*many, team=team.name)) == 150
    (mark,), former = (scan(team.cluster, table, team.name + "/") for table in (REVOCATIONS, FORMER))
    assert (mark.revision, len(team.client.locations())) == (max(each.revision for each in former), 1)


@pytest.mark.parametrize("was", ["a folder", "a link", "missing", "a link under 0.5.0"])
def test_a_link_in_a_locations_place_leads_nowhere(team, tmp_path, was):
    granted, real, other = tmp_path / "granted", tmp_path / "real", tmp_path / "other"
    write_points(other / "a.parquet", range(9))
    if was != "missing":
        granted.symlink_to(real) if "link" in was else granted.mkdir()

    async def allow_as_release_5():
        async with team.cluster.etcd() as store:
            old = Location(url=f"file://{granted}/", team=team.name, write=True)
            await store.txn([], [LOCATIONS.put(f"{team.name}/{digest_of(old.url)}", old)])

    if "0.5.0" in was:
        asyncio.run(allow_as_release_5())
        eventually(lambda: all(it.record.leads_to for it in scan(team.cluster, LOCATIONS, team.name + "/")))
    else:
        team.admin.allow_location(granted, team=team.name, write=True)
    write_points(granted.resolve() / "a.parquet", range(5))
    assert team.client.import_files(f"{team.name}-own", granted, read_by="nodes").rows == 5
    granted.rename(tmp_path / "aside")
    granted.symlink_to(other)
    team.admin.allow_location(granted, team=team.name, write=True)  # as a script does that runs each night
    with pytest.raises(medoid.Forbidden, match="leads out"):
        team.client.import_files(f"{team.name}-taken", granted, read_by="nodes")
    with pytest.raises(medoid.Forbidden, match="leads out"):
        team.client.export(team.name, granted / "out", write_by="nodes")
    assert os.listdir(other) == ["a.parquet"]
