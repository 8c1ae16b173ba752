"""What a store's listings have said while one path was looked up, so that no key is asked for by itself."""

from collections.abc import Iterable
from typing import Any

Info = dict[str, Any]


class ListedKeys:
    def __init__(self) -> None:
        self._files: dict[str, Info] = {}
        self._folders: dict[str, list[str]] = {}  # all the keys under each that was listed in full

    def add(self, entries: Iterable[Info]) -> None:
        self._files |= {each["name"]: each for each in entries if each["type"] == "file"}

    def under(self, filesystem: Any, root: str) -> list[str]:
        """Every key under a folder, at any depth."""
        if (top := root.rstrip("/")) not in self._folders:
            found = filesystem.find(root, detail=True)
            self.add(found.values())
            folders: dict[str, list[str]] = {top: list(found)}
            for key in found:
                folder = key
                while len(folder := folder.rpartition("/")[0]) > len(top):
                    folders.setdefault(folder, []).append(key)
            self._folders |= folders
        return self._folders[top]

    def knows(self, path: str) -> bool:
        """Without a tag, a listing may spell a file's version in another way than its store does later."""
        if info := self._files.get(path):
            return bool(info.get("ETag") or info.get("etag"))
        return path.rpartition("/")[0] in self._folders or bool(self._folders.get(path))

    def info(self, path: str) -> Info | None:
        """Of a path that it knows. None if nothing is there."""
        return self._files.get(path) or (
            {"type": "directory", "size": 0} if self._folders.get(path) else None
        )
