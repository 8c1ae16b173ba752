"""Who is calling, and whether they may. The cluster's secret acts as an admin's token."""

import asyncio
import hmac
import secrets
import time
from typing import get_args

import msgspec
from aiohttp import web

from medoid.api.operations import CreateToken, NewToken, Role, TokenInfo
from medoid.catalog.tokens import PREFIX, RIGHTS_CHANGED, Tokens, digest, id_of
from medoid.catalog.turns import Turns
from medoid.coordinator.context import Context
from medoid.coordinator.data.fencing.roll import Rolls
from medoid.coordinator.http.routes import Call, Caller, Route
from medoid.errors import Forbidden, Unauthorized

OPERATOR = Caller("admin", "admin")
_RANKS = get_args(Role)
_TRUSTED_FOR = 1.0  # seconds for which a coordinator goes by its copy of the tokens


class Access:
    def __init__(self, context: Context, rolls: Rolls | None = None) -> None:
        self._context = context
        self._security = context.config.security
        self._etcd, self._rolls = context.etcd, rolls
        self._tokens = Tokens(context.etcd)
        self._read_at = float("-inf")
        self._reading = Turns()
        self.routes = [
            Route(
                "POST",
                "/v1/tokens",
                self._create,
                "admin",
                body=CreateToken,
                reply=NewToken,
                own_receipt=True,
            ),
            Route("GET", "/v1/tokens", self._list, "admin", reply=list[TokenInfo]),
            Route("DELETE", "/v1/tokens/{id}", self._revoke, "admin", reply=TokenInfo),
        ]

    async def authorize(self, request: web.Request, role: Role) -> Caller:
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        if scheme.lower() != "bearer" or not (token := token.strip()):
            raise Unauthorized("this needs a token: set MEDOID_TOKEN, or send 'Authorization: Bearer TOKEN'")
        if self._security.admits(f"Bearer {token}"):
            return OPERATOR
        hashed, now = digest(token), time.monotonic()
        await self._read_since(now - _TRUSTED_FOR if hashed in self._tokens.by_digest else now)
        info = self._tokens.by_digest.get(hashed)
        if info is None or info.revoked:
            raise Unauthorized(
                "the token has been revoked" if info else "the cluster does not know this token"
            )
        if info.has_expired(time.time()):
            raise Unauthorized("the token has expired: ask an admin for a new one")
        if _RANKS.index(info.role) < _RANKS.index(role):
            raise Forbidden(f"this needs a token with the {role} role; this one has the {info.role} role")
        return Caller(info.team, info.role, self._tokens.entries[hashed])

    async def _read_since(self, moment: float) -> None:
        """Have a copy read at `moment` or later. A flood of unknown tokens shares one read at a time."""
        if self._read_at >= moment:
            return
        async with self._reading:
            if self._read_at < moment:
                began = time.monotonic()
                await self._tokens.refresh()
                self._read_at = began

    async def _create(self, call: Call) -> NewToken:
        """Create a token for a team."""
        asked: CreateToken = call.body
        request, now = asked.request_id or call.request_id or secrets.token_hex(), time.time()
        message = msgspec.json.encode([asked.team, asked.role, request, *filter(None, [asked.expires])])
        token = PREFIX + hmac.digest(self._security.secret.encode(), message, "sha256").hex()
        expires = now + asked.expires if asked.expires else msgspec.UNSET
        info = TokenInfo(id=id_of(token), team=asked.team, role=asked.role, created=now, expires=expires)
        await self._tokens.add(digest(token), info)
        return NewToken(id=info.id, token=token)

    async def _list(self, _: Call) -> list[TokenInfo]:
        """List the tokens, without their secrets."""
        await self._read_since(time.monotonic())
        return sorted(self._tokens.by_digest.values(), key=lambda info: (info.team, info.created))

    async def _revoke(self, call: Call) -> TokenInfo:
        """Revoke a token for good. Once this returns, it is refused, and none of its work writes."""
        info = await self._tokens.revoke(call.path["id"])
        await asyncio.sleep(_TRUSTED_FOR)
        if self._rolls and (changed := await RIGHTS_CHANGED.get(self._etcd, "")):
            await self._rolls.publish_revocation(changed.revision)
        return info
