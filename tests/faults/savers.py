"""A cheap workload of those users who have something stored: rows, imports, snapshots, purges and tokens."""

import dataclasses
import random

from tests.faults.rivals import Rivals


class Savers(Rivals):
    def __init__(self, recorder, access, folder, **options):
        super().__init__(recorder, access, folder, **options)
        self._shape = dataclasses.replace(self._shape, traffic=3)
        self.shapes = [self.shapes[3], self._shape]

    def start(self):
        self._start_keepers()
        for number, role in enumerate([self.write, self.write, self.write, self.keep_snapshots]):
            self._spawn(self._act, number, role, None, None)
        self._spawn(self._import, random.Random(f"{self.seed}/importer"))
