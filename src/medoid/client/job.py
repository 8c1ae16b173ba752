"""A job on a cluster."""

import json
import logging
import math
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any
from urllib.parse import urlencode

import pyarrow as pa

from medoid.api.jobs import ARROW, JobInfo, Picks
from medoid.client.pages import write_page
from medoid.client.result import Result
from medoid.client.streams import download
from medoid.client.transport import Transport, path_of
from medoid.client.verdicts import Verdicts
from medoid.client.writers import PathLike, write_tables
from medoid.errors import Cancelled, Unavailable, from_status
from medoid.rows.ipc import decode_table

log = logging.getLogger("medoid")

_LONGEST_QUERY = 8_000  # bytes, which leaves the path room in a request's line
_POLL = 2.0  # seconds for which a coordinator holds a poll, if nothing happens


class Job:
    """It runs whether or not anyone waits, and `Client.job(id)` finds it again."""

    def __init__(self, transport: Transport, info: JobInfo) -> None:
        self._transport = transport
        self.id = info.job
        self.info = info
        """The state at the last look."""

    def __repr__(self) -> str:
        return f"<Job {self.id}: {self.info.state}>"

    def poll(self) -> JobInfo:
        """The state now, without waiting."""
        return self._look(0.0)

    def done(self) -> bool:
        """Whether the job has ended, with or without a result."""
        return self.poll().state != "running"

    def cancel(self) -> JobInfo:
        """Stop the job. One that has ended stays as it is."""
        self.info = self._transport.call("DELETE", path_of("jobs", self.id), JobInfo, expect=_POLL)
        return self.info

    def keep(self) -> JobInfo:
        """Wait for the job to end, then keep its result and its snapshot until `delete`."""
        while self.info.state == "running":
            self._outlast(math.inf)
        self.info = self._transport.call("POST", path_of("jobs", self.id, "keep"), JobInfo, expect=_POLL)
        return self.info

    def delete(self) -> None:
        """Remove a job that has ended, kept or not, with its result."""
        self._transport.call("POST", path_of("jobs", self.id, "delete"), expect=_POLL)

    def wait(
        self,
        timeout: float | None = None,
        progress: Callable[[JobInfo], None] | None = None,
        *,
        columns: Sequence[str] | None = None,
    ) -> Any:
        """The result, or the error that ended the job. Past `timeout`: Unavailable, and the job runs on.

        It is a `Result`, or the `Verdicts` of a job that gives them. With `columns`, a Result has
        those in place of the job's own. It waits on through an outage, as long as a coordinator runs.
        """
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        while self.info.state == "running":
            if progress:
                progress(self.info)
            self._outlast(deadline, each_step=bool(progress))
            if self.info.state == "running" and time.monotonic() >= deadline:
                raise Unavailable(f"job {self.id} is still running")
        if self.info.failure is not None:
            raise from_status(self.info.failure.status, self.info.failure.error)
        if self.info.state == "cancelled":
            raise Cancelled(f"job {self.id} was cancelled")
        data = self._fetch(_asking_for(columns))
        result = self._verdicts(data) if self.info.options else Result.of_job(decode_table(data))
        self.info.trace = result.trace  # a finished job keeps its trace only in its result
        if progress:
            progress(self.info)
        return result.announced() if isinstance(result, Result) else result

    result = wait

    def picks(self, timeout: float | None = None) -> list[Any]:
        """The IDs that the result will have, in rank order, as soon as they are final.

        That is often before they are scored. Errors, outages and `timeout` go as in `wait`.
        """
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        path = path_of("jobs", self.id, "picks")
        while True:
            wait = min(_POLL / 2, max(deadline - time.monotonic(), 0))
            try:
                found: Picks = self._transport.call(
                    "GET", path, Picks, query={"wait": wait}, expect=wait + _POLL, stays=True
                )
            except Unavailable:
                self._outlast(deadline)
                if self.info.state == "done":
                    raise
                found = Picks(ids=None, failure=self.info.failure)
            if found.failure:
                raise from_status(found.failure.status, found.failure.error)
            if found.ids is not None:
                return found.ids
            if time.monotonic() >= deadline:
                raise Unavailable(f"job {self.id} is still running")

    def _fetch(self, asked: dict[str, str | None]) -> bytes:
        path, headers = path_of("jobs", self.id, "result"), {"Accept": ARROW}
        if len(urlencode(asked)) <= _LONGEST_QUERY:  # every release knows this way
            return self._transport.request("GET", path, query=asked, headers=headers, stays=True).data
        body = json.dumps(asked).encode()
        return self._transport.request("POST", path, body=body, headers=headers, stays=True).data

    def _verdicts(self, figures: bytes) -> Verdicts:
        def tables() -> Iterator[pa.Table]:
            for part in range(verdicts.parts):  # a request each, so that the coordinators share them
                yield pa.concat_tables(download(self._transport, path, {"part": part}))

        path, verdicts = path_of("jobs", self.id, "rows"), Verdicts.over(figures, tables)
        return verdicts

    def assignments(self) -> Iterator[pa.Table]:
        """Each point's representative and their similarity, a piece at a time. The job must be done."""
        return download(self._transport, path_of("jobs", self.id, "assignments"))

    def write_assignments(self, path: PathLike) -> None:
        """Save `assignments` as .parquet, .csv or .jsonl, in bounded memory."""
        write_tables(path, self.assignments())

    def write_report(
        self,
        path: PathLike,
        *,
        image_column: str | None = None,
        text_column: str | None = None,
        group_column: str | None = None,
    ) -> None:
        """Save one HTML page about the finished job. The columns may be any that its snapshot has."""
        query = {"image_column": image_column, "text_column": text_column, "group_column": group_column}
        write_page(
            path,
            self._transport.request("GET", path_of("jobs", self.id, "report"), query=query).data.decode(),
        )

    def _outlast(self, deadline: float, each_step: bool = False) -> None:
        """One look. It is no failure that a coordinator cannot answer yet, since the job goes on."""
        left = max(deadline - time.monotonic(), 0.0)
        try:
            self._look(min(_POLL / 2, left), each_step)
        except Unavailable as error:
            if time.monotonic() >= deadline or not self._transport.is_anyone_there():
                raise
            log.warning("still waiting for job %s: %s", self.id, error)
            time.sleep(min(_POLL / 2, left))

    def _look(self, wait: float, each_step: bool = False) -> JobInfo:
        query = {"wait": wait, "after": self.info.step if each_step else None} if wait else None
        path = path_of("jobs", self.id)
        self.info = self._transport.call("GET", path, JobInfo, query=query, expect=wait + _POLL, stays=True)
        return self.info


def _asking_for(columns: Sequence[str] | None) -> dict[str, str | None]:
    if isinstance(columns, str | None):
        return {"columns": columns}
    names = list(columns)
    if any("," in name for name in names):
        return {"column_list": json.dumps(names)}
    return {"columns": ",".join(names)}  # which every release knows
