"""Which files a user gave to a saved match, so that an update can read them again.

The notes stay in the user's own folder. A path on the cluster would be shown to other teams, and whoever can
write an annotation could make other users' clients read and upload any file.
"""

import contextlib
import hashlib
import os
from pathlib import Path
from typing import Any

import msgspec

from medoid.api.collections import CollectionInfo
from medoid.client.writers import PathLike
from medoid.readers.files import shown

NAMES_IDS = "-ids"


class Note(msgspec.Struct, frozen=True):
    name: str
    """Random, but for a mark if the user named the column of IDs. It is all that the cluster learns."""
    path: str
    options: dict[str, Any]

    @staticmethod
    def of(path: PathLike, options: dict[str, Any]) -> "Note":
        if "metadata" in options:
            options = options | {"metadata": list(map(_in_full, options["metadata"]))}
        name = os.urandom(16).hex() + NAMES_IDS * ("id_column" in options)
        return Note(name, _in_full(os.fspath(path)), options)

    def is_of(self, path: PathLike) -> bool:
        return self.path == _in_full(os.fspath(path))

    def keep(self, parent_uid: str, annotation: str) -> None:
        """Unless it has credentials or there is no folder to write to. An update then asks for the files."""
        if any(shown(each) != each for each in (self.path, *self.options.get("metadata", ()))):
            return
        with contextlib.suppress(OSError, RuntimeError, UnicodeError):
            content, file = msgspec.json.encode(self), _file(parent_uid, annotation, self.name)
            file.parent.mkdir(0o700, parents=True, exist_ok=True)
            with file.open("xb") as new:
                new.write(content)

    @staticmethod
    def kept_for(annotation: CollectionInfo) -> "Note | None":
        with contextlib.suppress(OSError, RuntimeError, msgspec.DecodeError):
            if annotation.annotates_uid and annotation.against_note:
                file = _file(annotation.annotates_uid, annotation.name, annotation.against_note)
                return msgspec.json.decode(file.read_bytes(), type=Note)
        return None


def _in_full(path: str) -> str:
    return path if "://" in path else str(Path(os.path.expanduser(path)).absolute())


def _file(parent_uid: str, annotation: str, name: str) -> Path:
    """Anyone can copy a note's name to another annotation, so the name alone finds nothing."""
    folder = os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state"
    digest = hashlib.sha256(msgspec.json.encode([parent_uid, annotation, name])).hexdigest()
    return Path(folder, "medoid", "matches", f"{digest}.json")
