"""The names that Spark gives to the metadata of an Iceberg table with no catalog. PyIceberg writes none."""

import itertools

from pyiceberg.table.locations import SimpleLocationProvider

_NUMBERS = itertools.count(1)


class Numbered(SimpleLocationProvider):
    def new_table_metadata_file_location(self, new_version=0):
        return self.new_metadata_location(f"v{next(_NUMBERS)}.metadata.json")
