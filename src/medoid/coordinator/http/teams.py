"""Each team's requests in the metrics, and its changes in the log."""

import logging

import prometheus_client
from aiohttp import web

from medoid.errors import Busy

log = logging.getLogger("medoid.changes")

COLLECTION = web.RequestKey("collection", object)
"""As the request's body names it."""
_LONGEST = 300  # characters
_REQUESTS = prometheus_client.Counter("medoid_team_requests", "API requests.", ["team", "status"])
_SECONDS = prometheus_client.Counter("medoid_team_request_seconds", "Time to answer them.", ["team"])


def note_request(team: str, request: web.Request, status: int, seconds: float) -> None:
    """Nothing of a body or a refusal is logged: either may quote a row, and no purge reaches the logs."""
    _REQUESTS.labels(team, status).inc()
    _SECONDS.labels(team).inc(seconds)
    if request.method != "GET" and status != Busy.status:
        fields = {"team": team, "status": status, "seconds": round(seconds, 3)}
        if collection := request.match_info.get("collection") or request.get(COLLECTION):
            fields["collection"] = str(collection)[:_LONGEST]
        log.info("%s %s", request.method, request.path[:_LONGEST], extra=fields)
