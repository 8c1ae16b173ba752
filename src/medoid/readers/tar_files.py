"""What fsspec's listing of a tar archive passes over."""

import posixpath
import tarfile
from typing import Any

from medoid.errors import BadRequest


def is_tar(filesystem: Any) -> bool:
    return filesystem.protocol == "tar"


def check_end(filesystem: Any) -> None:
    """Python takes any header that it cannot read for the end. At the real one only zeros follow."""
    filesystem.fo.seek(filesystem.tar.offset)
    zeros = 0
    while block := filesystem.fo.read(1 << 16):
        if block.strip(b"\0"):
            raise BadRequest(
                "the archive is damaged, cut short or joined to another, so members may be missed"
            )
        zeros += len(block)
    if zeros < tarfile.BLOCKSIZE:
        raise BadRequest("the archive has no end mark, so it is cut short or was never closed")


def refuse_link_out(filesystem: Any, path: str, root: str) -> None:
    """A link to a folder is listed as a file. That is harmless only if that folder is under `root`."""
    member = filesystem.info(path)
    if not member.get("linkname") or member.get("size"):
        return
    target = posixpath.normpath(posixpath.join(posixpath.dirname(path), member["linkname"]))
    top = posixpath.normpath(root)
    if target.startswith(("/", "..")) or not (top == "." or f"{target}/".startswith(f"{top}/")):
        raise BadRequest(f"{path} is a link that may lead to a folder, and cannot be followed in an archive")
