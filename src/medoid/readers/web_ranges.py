"""Reading parts of a file over HTTP. fsspec takes almost any reply for the bytes that it asked for."""

import re
from typing import Any


def options_for(url: str) -> dict[str, Any]:
    """For fsspec's `url_to_fs`, also if the URL is behind a cache, or is an archive's."""
    return {scheme: {"get_client": _session} for scheme in re.findall(r"(?:^|::)(https?)://", url)}


async def _session(**options: Any) -> Any:
    import aiohttp

    # A range would count the compressed bytes, and the file's size does not.
    headers = {**options.pop("headers", {}), "Accept-Encoding": "identity"}
    options.update(headers=headers, raise_for_status=_check)
    return aiohttp.ClientSession(**options)


async def _check(reply: Any) -> None:
    asked = re.fullmatch(r"bytes=([0-9]+)-([0-9]+)", reply.request_info.headers.get("Range", ""))
    if asked and (fault := _fault(reply, int(asked[1]), int(asked[2]))):
        reply.close()
        raise OSError(f"the server {fault}; download the file first")


def _fault(reply: Any, first: int, last: int) -> str | None:
    sent = re.fullmatch(r"bytes ([0-9]+)-([0-9]+)/([0-9]+|\*)", reply.headers.get("Content-Range", ""))
    if reply.status == 416:
        return "has fewer bytes than it said"
    if not reply.ok:
        return None
    is_packed = reply.headers.get("Content-Encoding", "") not in ("", "identity")
    if reply.status != 206 and not sent:  # the whole file, unless it has just the length of the part
        is_part = not is_packed and reply.content_length == last - first + 1
        return None if is_part or not first else "does not support range requests"
    if is_packed:
        return "compresses parts of a file unasked"
    if sent and (int(sent[1]) != first or (int(sent[2]) < last and sent[3] != str(int(sent[2]) + 1))):
        return "sent other bytes than were asked for"
    return None
