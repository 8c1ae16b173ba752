"""What a write needs to know of a purge that is starting."""

from medoid.catalog.tables import InBackup, Table
from medoid.errors import Unavailable

# uid/purge/lease, until its commit is made or given up
STARTING = Table("starting-purges/", str, InBackup.DROPPED)


class CheckOutdated(Unavailable):
    """A write was not made, since what else its transaction was to compare has changed."""
