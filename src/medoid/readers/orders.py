"""What a node is asked to do with the files of an import."""

import msgspec

from medoid.api.collections import ImportPlan, MadeIds
from medoid.api.export import Stamp
from medoid.api.tables import TableInfo
from medoid.api.transfers import SkippedRow
from medoid.net.wire import Rpc
from medoid.protocol.files import Taken
from medoid.protocol.transfers import BatchOrder, Reach
from medoid.readers.folders import FirstRows, Points
from medoid.readers.formats import Open
from medoid.readers.guessed_types import Check, FirstOdd, LooksNarrower
from medoid.readers.headers import Header, ShardHeader
from medoid.readers.known import digest
from medoid.readers.options import ReadOptions
from medoid.readers.outdated import Stems
from medoid.readers.overlaps import Hashes, Keys
from medoid.readers.recipe import Recipe
from medoid.readers.repeats import Sample
from medoid.readers.source import Content
from medoid.rows.schema import Schema


class Examine(msgspec.Struct, frozen=True, kw_only=True):
    """List the paths and apply every rule to them, as a client would."""

    reach: Reach
    paths: list[str]
    options: ReadOptions
    into: Schema | None
    known: dict[str, str]
    replace: bool
    helpers: dict[str, int]
    """The URLs of the nodes that open the files for it, each with the calls that it takes at once."""
    skip_known: bool = False
    plans: list[ImportPlan] = []
    claimed: set[str] = set()
    tables: list[TableInfo] = []
    is_upgraded: bool = False


class Input(msgspec.Struct, frozen=True, kw_only=True):
    shards: list[ShardHeader]
    recipe: Recipe
    fingerprint: str
    made_ids: MadeIds | None
    stems: Stems
    id_columns: list[str] | None
    stamp: Stamp | None
    marks: dict[str, str]
    ignored_columns: list[str]
    notes: list[str]
    plan: ImportPlan | None = None
    left_out_columns: list[str] | None = None
    passed: dict[str, str] = {}


class Examined(msgspec.Struct, frozen=True):
    known_files: int
    new: Input | None = None


class Ask(msgspec.Struct, frozen=True):
    reach: Reach
    question: Open | FirstRows | Points | Sample | Content | Hashes | Keys | LooksNarrower | FirstOdd | Check
    subjects: list[Header]


class Answer(msgspec.Struct, frozen=True, array_like=True):
    value: msgspec.Raw
    """Or the text of the error."""
    error: str = ""
    """The name of its class."""


class ReadPart(msgspec.Struct, frozen=True, kw_only=True):
    """Make a batch of one part of some shards. It is quickest on the node that made the part before."""

    reach: Reach
    recipe: Recipe
    shards: list[ShardHeader]
    starts_input: bool
    part_bytes: int
    feed: str
    """A name for all the above."""
    number: int = 0
    batch: BatchOrder | None = None
    """None if it has been written before."""
    earlier: str = ""
    """A digest of the parts before it."""
    first_row: int = 0
    """The count of their rows."""
    skips: bool = False
    """Whether a node may begin there, and not read them again, if it is given the same edition."""
    edition: str = ""
    """One of the file that is known to give the earlier parts."""

    @property
    def can_skip(self) -> bool:
        first, *others = self.shards
        return first.vectors.facts.can_skip and not (others or first.metadata or first.left_out)

    def after(self, part: "Part") -> "ReadPart":
        """The next order, once this one has given that part."""
        return msgspec.structs.replace(
            self,
            number=self.number + 1,
            earlier=digest([self.earlier, part.name]),
            first_row=self.first_row + part.rows + part.skipped_rows,
            skips=False,
            edition=part.edition,
        )


class Part(msgspec.Struct, frozen=True, kw_only=True):
    rows: int
    name: str
    """A digest of the rows."""
    skipped_rows: int
    skipped: list[SkippedRow]
    doubts: list[str]
    is_last: bool
    edition: str = ""
    """The file's, if it can be entered in the middle and has had no other since its reader opened it."""
    taken: Taken | None = None
    skipped_ids: list[int | str] = []
    """All that are usable, unless they are made from paths."""


EXAMINE = Rpc("examine-files", Examine, Examined)
ASK = Rpc("ask-about-files", Ask, list[Answer])
READ_PART = Rpc("import-part", ReadPart, Part)
