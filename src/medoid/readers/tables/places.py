"""The files that a table's metadata names. Whoever wrote it chose those names."""

import os
import re
from typing import Any

from medoid.errors import BadRequest, Forbidden
from medoid.readers import listing
from medoid.readers.files import UrlToFs, shown


class Places:
    def __init__(self, filesystem: Any, confinement: UrlToFs | None) -> None:
        """`filesystem` is the table's own."""
        self.filesystem, self._confinement = filesystem, confinement

    def __call__(self, url: str) -> tuple[Any, str]:
        """Its filesystem and path."""
        from medoid.readers.web_files import url_to_fs  # slow to import

        url = re.sub("^file:(//)?(?=/)", "", url)  # as Spark spells it
        if self._confinement:
            filesystem, path = self._confinement(url)
            if filesystem is not self.filesystem:
                raise Forbidden(f"the table has a file on another host or store, {shown(url)}")
            return filesystem, path
        if "::" not in url:
            filesystem, path = url_to_fs(url if "://" in url else os.path.abspath(url))
            if listing.is_local(self.filesystem) or not listing.is_local(filesystem):
                return filesystem, path
        raise BadRequest(f"the table names the file {shown(url)}, which cannot be its own")
