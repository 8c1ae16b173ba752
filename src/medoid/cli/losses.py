"""What `medoid collection accept-loss` prints."""

from collections.abc import Iterator

from medoid.api.losses import AcceptedLoss, LostWrite
from medoid.api.operations import some_of
from medoid.cli.display import counted

_KINDS = {"insert": "an insert", "delete": "a delete", "part": "a part of an import", "unknown": "a write"}
_MOST_NAMED = 100


def loss_lines(went: AcceptedLoss) -> Iterator[str]:
    if went.earlier or not went.files:
        yield f"no file of {went.collection} is lost" + " now. Earlier:" * went.earlier
    if went.files:
        yield f"gave up {counted(went.files, 'file')} of {went.collection}"
    if went.partitions:
        numbers = some_of(list(map(str, went.partitions)))
        yield f"lost {counted(went.rows, 'row')}, in {counted(len(went.partitions), 'partition')}: {numbers}"
    if went.doubtful:
        yield f"dropped {counted(went.doubtful, 'older row')} that a lost file may have deleted or replaced"
    yield from map(_write_line, went.writes)
    if went.automatic_snapshots:
        yield f"retired {counted(went.automatic_snapshots, 'automatic snapshot')} that lacked rows"
    lists = {
        "retired these snapshots, which lacked rows": went.snapshots,
        "run these imports again, to finish them or to learn why they cannot be": went.imports,
        "these jobs lost their results, or cannot be repeated": went.jobs,
        "these purges have ended unfinished, so ask for them again": went.purges,
    }
    yield from (f"{what}: {some_of(names, _MOST_NAMED)}" for what, names in lists.items() if names)


def _write_line(write: LostWrite) -> str:
    what = f"lost {_KINDS[write.kind]}" + ("" if write.rows is None else f" of {counted(write.rows, 'row')}")
    if write.dropped is not None:
        return f"{what}, and dropped the {counted(write.dropped, 'older row')} with its IDs"
    return f"{what}, whose IDs are not known: older rows that it deleted or replaced are there as before"
