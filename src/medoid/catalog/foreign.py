"""Files that another catalog wrote. They wait for its backup to be restored, unless it is abandoned.

The empty catalog that a backup is restored into is abandoned too. Its files go once nothing lists them.
"""

from collections.abc import Iterable

from medoid.catalog.etcd import Etcd
from medoid.catalog.tables import InBackup, Table

ABANDONED = Table("abandoned-catalogs/", bool, InBackup.REBUILT)  # the catalog's name


async def abandoned(store: Etcd) -> set[str]:
    return {stored.key for stored in await ABANDONED.scan(store)}


def writer(file: str) -> str:
    """The catalog under whose name a file was written."""
    return file.partition("-")[0]


def catalogs_with_rows(files: Iterable[str]) -> set[str]:
    """The catalogs that wrote rows into any of the files with these names."""
    return {writer(name) for name in files if "-segment-" in name or "-batch-" in name}


def warning(catalog: str) -> str:
    return (
        f"The nodes hold the files of another catalog, {catalog}, which may have been lost. Bring it back "
        f"with `medoid catalog restore FILE` (or `--latest`), or delete them with "
        f"`medoid catalog abandon {catalog}`."
    )
