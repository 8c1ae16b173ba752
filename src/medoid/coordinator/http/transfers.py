"""The routes about locations, transfers and known files."""

import secrets
from functools import partial

from msgspec.structs import asdict

from medoid.api import transfers as api
from medoid.api.export import User
from medoid.api.headers import USER
from medoid.api.locations import Allow, LocationInfo, Revoke, Whose
from medoid.api.tables import TableInfo
from medoid.catalog.transfers import LOCATIONS, REVOCATIONS, RUNNING, TRANSFERS, Transfer
from medoid.coordinator.data.imports.claims import claimed_names
from medoid.coordinator.data.imports.followed import tables_of
from medoid.coordinator.data.plane import Data
from medoid.coordinator.http.collections import own_uid_if_any, owned, seen_by
from medoid.coordinator.http.downloads import chosen
from medoid.coordinator.http.meaning import collection_to_change
from medoid.coordinator.http.routes import Call, Route
from medoid.coordinator.jobs.unjudged import SavedVerdicts
from medoid.coordinator.transfers import sweeping
from medoid.coordinator.transfers.importing import ImportRequest
from medoid.coordinator.transfers.service import Transfers
from medoid.coordinator.upgrade import require_finished
from medoid.errors import Forbidden
from medoid.exporting.stores import refuse_unwritable
from medoid.readers.options import read_options


class TransferRoutes:
    def __init__(self, data: Data, transfers: Transfers, verdicts: SavedVerdicts) -> None:
        self._verdicts = verdicts
        self._data = data
        self._transfers = transfers
        self._locations = transfers.locations

    def routes(self) -> list[Route]:
        of, one = "/v1/collections/{collection}", "/v1/transfers/{transfer}"
        places, info = list[LocationInfo], api.TransferInfo
        return [
            Route("POST", "/v1/locations", self.allow_locations, "admin", body=Allow, reply=places),
            Route("GET", "/v1/locations", self.list_locations, "read", query=Whose, reply=places),
            Route("POST", "/v1/locations/revoke", self.revoke_locations, "admin", body=Revoke, reply=places),
            Route("POST", of + "/transfers/import", self.import_files, "write", info, body=api.ImportFiles),
            Route("POST", of + "/transfers/export", self.export_rows, "read", info, body=api.ExportRows),
            Route("GET", "/v1/transfers", self.list_transfers, "read", reply=list[api.TransferInfo]),
            Route("GET", one, self.get_transfer, "read", query=api.Watch, reply=info),
            Route("GET", one + "/running", self.transfer_is_running, "read", reply=bool),
            Route("DELETE", one, self.cancel_transfer, "read", reply=info),
            Route("GET", of + "/known-files", self.list_known_files, "write", reply=api.KnownFiles),
            Route("GET", of + "/tables", self.list_tables, "read", reply=list[TableInfo]),
            Route("GET", of + "/unfinished-files", self.list_unfinished, "write", reply=dict[str, str]),
            Route("GET", of + "/id-claims/{prefix}", self.list_id_claims, "write", reply=list[str]),
            Route("POST", of + "/imports/{import_id}/files", self.note_files, "write", body=api.KnownFiles),
        ]

    async def allow_locations(self, call: Call) -> list[LocationInfo]:
        """Let the nodes read, or also write, under these URLs for a team."""
        call.means(f"{REVOCATIONS.prefix}{call.body.team}/")
        return await self._locations.allow(call.body, self._data.rolls, call.concluding)

    async def list_locations(self, call: Call) -> list[LocationInfo]:
        """List the team's locations, or for an admin every team's."""
        sees_all = call.caller.role == "admin" and not call.query.own
        return [each.info for each in await self._locations.of(None if sees_all else call.caller.team)]

    async def revoke_locations(self, call: Call) -> list[LocationInfo]:
        """Take locations from a team. Its transfers that need them fail."""
        call.means(f"{LOCATIONS.prefix}{call.body.team}/")
        return await self._locations.revoke(call.body, self._data.rolls, call.concluding)

    async def import_files(self, call: Call) -> api.TransferInfo:
        """Have the nodes import files from the team's locations. The reply comes at once."""
        read_options(asdict(call.body))
        name, uid = call.path["collection"], await own_uid_if_any(self._data, call)
        request = ImportRequest(call.body, uid, call.caller.role == "admin", token=call.caller.digest)
        call.concludes_on(TRANSFERS, _name(call), partial(_told, call))
        return await self._transfers.submit_import(
            _name(call), call.caller.team, name, request, seen_by(call)
        )

    async def export_rows(self, call: Call) -> api.TransferInfo:
        """Have the nodes write a snapshot to one of the team's locations. The reply comes at once."""
        (asked := call.body).check()
        refuse_unwritable(asked.folder)
        take = partial(chosen, self._data, self._verdicts, call, asked.snapshot, asked, asked.partial)
        call.concludes_on(TRANSFERS, _name(call), partial(_told, call))
        return await self._transfers.submit_export(
            _name(call),
            call.caller.team,
            asked.folder,
            take,
            call.caller.digest,
            call.header(USER, User, "object with uid and umask"),
        )

    async def list_transfers(self, call: Call) -> list[api.TransferInfo]:
        """List the team's transfers that run, or have ended in the last day; for an admin, every team's."""
        return [await _told(call, each) for each in await self._transfers.all() if _may_see(call, each)]

    async def get_transfer(self, call: Call) -> api.TransferInfo:
        """Show how far a transfer is."""
        info = await self._transfers.get((await self._own(call)).transfer, call.query.wait)
        return await _told(call, await self._transfers.with_report(info))

    async def transfer_is_running(self, call: Call) -> bool:
        """Say only whether a transfer of any team runs, as an export asks if it finds its folder claimed."""
        return await RUNNING.get(self._data.context.etcd, call.path["transfer"]) is not None

    async def cancel_transfer(self, call: Call) -> api.TransferInfo:
        """Stop a transfer. The same request resumes it."""
        if (info := await self._own(call)).kind == "import" and call.caller.role == "read":
            raise Forbidden("cancelling an import needs a token with the role write")
        await self._transfers.cancel(info)
        if call.caller.role == "admin":
            await sweeping.clear(self._data.context.etcd, info.transfer)
        return await self._own(call)

    async def list_known_files(self, call: Call) -> api.KnownFiles:
        """Give the marks of the files that finished imports have brought."""
        stored = owned(await self._data.collections.get(call.path["collection"], call.uid), call)
        await call.confirm()  # a client that knows all its files sends nothing, and says that they are there
        return api.KnownFiles(await self._data.known_files.of(stored.record))

    async def list_tables(self, call: Call) -> list[TableInfo]:
        """List the tables of Lance, Delta or Iceberg that have been imported, each with its last version."""
        stored = await self._data.collections.get(call.path["collection"], call.uid)
        await call.confirm()
        return await tables_of(self._data.context.etcd, stored.record)

    async def list_unfinished(self, _: Call) -> dict[str, str]:
        """Give no files, since an unfinished import has brought none. Clients of release 0.6.0 ask."""
        return {}

    async def list_id_claims(self, call: Call) -> list[str]:
        """For the digest of a prefix, give those of the files' names from which imports have made IDs."""
        stored = owned(await self._data.collections.get(call.path["collection"], call.uid), call)
        return sorted(await claimed_names(self._data.context.etcd, stored.record.uid, call.path["prefix"]))

    async def note_files(self, call: Call) -> None:
        """Record the marks of an unfinished import's files. They are known once it is finished."""
        stored = owned(await collection_to_change(self._data, call, call.path["collection"], call.uid), call)
        if passed := call.body.passed:
            await require_finished(self._data.context, "noting the files that are passed over", to=8)
        await self._data.known_files.note(stored.record, call.path["import_id"], call.body.marks, passed)

    async def _own(self, call: Call) -> Transfer:
        if not _may_see(call, info := await self._transfers.get(call.path["transfer"])):
            raise Forbidden(f"only team {info.team!r} or an admin may see or cancel this transfer")
        return info


async def _told(call: Call, info: api.TransferInfo) -> api.TransferInfo:
    """This is what acknowledges an import."""
    if (info.kind, info.state) == ("import", "done"):
        await call.confirm()
    return info


def _name(call: Call) -> str:
    return (call.request_id or secrets.token_hex())[:16]


def _may_see(call: Call, info: Transfer) -> bool:
    return call.caller.role == "admin" or call.caller.team == info.team
