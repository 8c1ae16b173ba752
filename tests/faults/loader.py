"""A user whose files the nodes import: attended, detached, or cancelled and resumed; then only the new."""

import itertools
import shutil

import pyarrow.parquet as pq

from tests.faults.model import PERMANENT
from tests.faults.tenant import Tenant
from tests.faults.user import JOB_LIMIT, ending_of, until_done

_SIZES = 40, 700, 5000  # the last is over 1 MiB, and takes another path


def _winning(name, numbers, files):
    """Those of a file's numbers that no later one of `files` has."""
    later = {number for other in files if other > name for number in files[other]}
    return [number for number in numbers if number not in later]


def rows_due(new, files):
    """A row is written and counted even if a later new file replaces it, but not if a known one does."""
    known = {name: numbers for name, numbers in files.items() if name not in new}
    return sum(len(_winning(name, numbers, known)) for name, numbers in new.items())


def has_repeats(files):
    """The rule against repeated IDs sees the known files too."""
    return len(set().union(*files.values())) < sum(map(len, files.values()))


class Loader(Tenant):
    """In the history each import is one atomic write. Each life has a new collection of the same name."""

    def __init__(self, workload, shape, folder):
        # An import that was given up could rightly read the next files, so none is.
        super().__init__(workload, shape, patience=JOB_LIMIT)
        self._folder = folder

    def live(self, rng):
        user = self._next_life()
        shutil.rmtree(self._folder, ignore_errors=True)
        self._folder.mkdir(parents=True)
        files = {}
        for turn in range(3):
            way = rng.choice(["attended", "detached", "resumed"])
            new = self._draw_files(rng, files, may_overlap=way != "resumed")
            files |= new
            self._import(rng, way, new, files)
            for _ in range(2):
                self._workload.write(rng, user)
            name = self._snapshot()
            if turn and self._workload.is_stopping():
                break
        request, _ = user.answered(rng, name)
        until_done(lambda: user.job(request, name, recompute=True))

    def _draw_files(self, rng, files, may_overlap):
        """Two or three new ones, and at times an old one with other rows, which withdraws no correction."""
        names = [f"{len(files) + number:02}.parquet" for number in range(rng.choice([2, 3]))]
        names = rng.sample(list(files), bool(files) and rng.random() < 0.5) + names
        unused = iter(rng.sample(range(PERMANENT, 2 * self._shape.rows), 2 * self._shape.rows - PERMANENT))
        shared = list(itertools.islice(unused, 30 * may_overlap))
        new = {name: shared + list(itertools.islice(unused, rng.choice(_SIZES))) for name in names}
        for name in new.keys() & files.keys():
            earlier = {number for other in files if other < name for number in files[other]}
            new[name] = list(dict.fromkeys([*filter(earlier.__contains__, files[name]), *new[name]]))
        return new if files else new | {names[0]: list(range(PERMANENT)) + new[names[0]]}

    def _import(self, rng, way, new, files):
        user, fields = self._user, {"way": way, "new_files": len(new), "all_files": len(files)}
        fields["new_rows"], attempts = rows_due(new, files), itertools.count()

        options = {"skip_known": True, "as_given": has_repeats(files)}

        def submit():
            return user.client.submit_import(user.shape.collection, self._folder, **options)

        def attempt():
            with user._operation("import", is_repeat=next(attempts) > 0, **fields) as reply:
                if way == "detached":
                    transfer = submit().id
                    done = (
                        self._workload.user(user.shape, patience=JOB_LIMIT).client.transfer(transfer).wait()
                    )
                else:
                    done = user.client.import_files(user.shape.collection, self._folder, **options)
                reply |= {
                    name: getattr(done, name) for name in ("rows", "resumed", "known_files", "transfer")
                }
                reply["unfinished"] = [each.import_id for each in user.collection.imports()]
            return reply

        def begin():
            with user._operation("cancelled", way=way) as reply:
                next(attempts)
                transfer, wanted = submit(), rng.choice([0, 1, 1])
                while transfer.info.state == "running" and not (
                    transfer.info.import_id and transfer.info.rows >= wanted
                ):
                    transfer.poll(0.05)
                reply["state"] = transfer.cancel().state
            return reply

        winning = [_winning(name, numbers, files) for name, numbers in new.items()]
        with user.importing(winning) as writes:
            for (name, numbers), write in zip(new.items(), writes, strict=True):
                pq.write_table(user.table(user.shape.make(numbers, write["op"])), self._folder / name)
            if way == "resumed" and until_done(begin)["state"] == "cancelled":
                begun = user.recorder.now()
                self._meddle(rng, list(itertools.chain(*winning)))
                for write in writes:
                    write |= {"begun": begun, "resumed": user.recorder.now()}
            until_done(attempt)

    def _meddle(self, rng, numbers):
        """Replace rows of the stopped import, written or not. It began first, so it must leave them."""
        user = self._user

        def ending():
            return ending_of(user.collection.snapshot, "refused")

        until_done(lambda: user.expect("an unfinished import holds snapshots off", "Conflict", ending))
        self._snapshot(partial=True)
        until_done(lambda: user.insert(rng.sample(numbers, min(20, len(numbers))), meddling=True))

    def _snapshot(self, **options):
        name = until_done(lambda: self._user.snapshot(**options))["snapshot"]
        until_done(lambda: self._user.export(name))
        return name
