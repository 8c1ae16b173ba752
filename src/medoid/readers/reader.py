"""What each file format provides."""

import math
import string
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Mapping
from itertools import islice

import pyarrow as pa

from medoid.api.export import Kinds, Stamp
from medoid.errors import BadRequest
from medoid.readers.files import File
from medoid.rows.attributes import Column
from medoid.rows.schema import AttributeType, IdType, Origin, VectorType

Columns = Mapping[str, AttributeType]
MATRIX_KEYS = (
    "vector",
    "data",
)  # under which a bare matrix in JSON is read, and under which pandas saves one


class Reader(ABC):
    """One file. Making a reader infers its schema; it holds nothing open.

    `headers.py` sends every attribute that is declared here to other machines.
    """

    # Text has no types of its own, so any column can be read as a string.
    is_text = False
    is_array = False
    is_list = False  # of one value for each row
    is_one_vector = False  # a 1-D array or a lone JSON object: a point, or else a model's settings
    is_one_object = False  # JSON with an ID of its own, which may be a row's or a document's
    has_gaps = False  # rows of empty cells lie before or among the others
    can_skip = False  # it has `from_row`, and a version by which a change shows
    stamp: Stamp | None = None  # of a file that `medoid export` wrote
    exported: Kinds | None = None  # the attributes that it had then

    def __init__(self, file: File) -> None:
        self.file = file
        self.rows = 0
        self.names: list[str] = []  # every column but the vector
        self.kinds: dict[str, AttributeType] = {}  # of those that can be attributes
        self.unusable: dict[str, str] = {}  # what the others hold
        self.all_null: set[str] = set()
        self.untyped: dict[str, AttributeType] = {}  # how to read the others, if other files give a type
        self.long_integers: set[str] = set()  # of text with more digits than a float keeps
        self.not_integers: set[str] = set()  # of numbers that must stay text as IDs, such as +7 or 1.5
        self.not_ids: dict[str, str] = {}  # why a column cannot be the ID
        self.vector: str | None = None  # the column's name
        self.origins: dict[str, Origin] = {}  # of columns that medoid had stored before
        self.dim: int | None = None
        self.vector_type: VectorType = "float32"
        self.notes: dict[str, str] = {}  # what the user should know, by the column or topic that it is about
        self.class_labels: set[str] = set()  # of numbers that have names, and can be read as either
        self.index: list[str] = []  # the columns of pandas' index
        self.respelled: set[str] = set()  # of floats whose spelling is lost
        self.versions: dict[str, set[str]] = {}  # the texts of a column of floats that may be such as 1.10

    def names_vectors(self) -> bool:
        """Whether the file says that its numbers are vectors, as a bare matrix does not."""
        is_bare = self.is_text and self.vector in MATRIX_KEYS and {"index", "columns"}.issuperset(self.names)
        return bool(self.vector) and not is_bare

    def as_ids(self, column: Column) -> Column:
        """A column of `tables`, as the IDs that it stands for."""
        return column

    def id_type(self, name: str) -> IdType:
        """The type that holds every value of this column as an ID."""
        if self.unusable.get(name, "").startswith(("binary", "large_binary", "fixed_size_binary")):
            return "string"
        if name in self.unusable:
            raise BadRequest(f"column {name!r} cannot be the ID: it holds {self.unusable[name]}")
        if name in self.not_ids:
            raise BadRequest(self.not_ids[name])
        return "string" if name in self.not_integers or self.kinds.get(name) == "string" else "int64"

    def may_hold_ids(self, name: str) -> bool:
        try:
            return self.id_type(name) == "string" or self.kinds.get(name) in ("int64", "float64")
        except BadRequest:
            return name in self.not_ids

    def note_rounded(self, name: str, examples: Iterable[object]) -> None:
        """`examples` are those of a column's values that have been floats too large to tell IDs apart."""
        for example in islice(examples, 1):
            self.not_ids[name] = (
                f"a spreadsheet or a column of floats has rounded IDs, such as {example}, so that different "
                f"ones may now be equal; save column {name!r} as text or integers"
            )

    def is_empty(self, name: str) -> bool:
        """Writers guess the type of a column with no values, so it must not count against other shards."""
        return name in self.all_null

    def keep_empty_rows(self, at_the_end: bool) -> None:  # noqa: B027
        """Count rows of empty cells from now on, since the places of the others say what they are."""

    def from_row(self, first: int) -> "Reader":
        """Of the later rows only. The earlier ones are not read."""
        raise NotImplementedError

    def texts(self, name: str) -> pa.Array:
        """A whole column. Text keeps its spelling, and other formats their type."""
        tables = list(self.tables({name: "string"}, 1 << 18, alone=True))
        return pa.concat_tables(tables)[name].combine_chunks() if tables else pa.array([], pa.string())

    @abstractmethod
    def tables(self, columns: Columns, rows: int, alone: bool = False) -> Iterator[pa.Table]:
        """The file in order, about `rows` at a time: these columns, and any VECTOR unless `alone`.

        Text is converted to the given types. Other formats keep their own.
        """


def in_batches(tables: Iterable[pa.Table], rows: int, most_bytes: float = math.inf) -> Iterator[pa.Table]:
    """The same rows, exactly `rows` at a time until the last. Fewer only if they pass `most_bytes`."""
    waiting: list[pa.Table] = []
    count = size = 0
    for table in tables:
        waiting.append(table)
        count, size = count + table.num_rows, size + table.nbytes
        while count >= rows or (count and size > most_bytes):
            joined = pa.concat_tables(waiting)
            yield joined.slice(0, rows)
            count = max(count - rows, 0)
            waiting = [joined.slice(rows)] if count else []
            size = sum(each.nbytes for each in waiting)
    if count:
        yield pa.concat_tables(waiting)


def as_floats(column: str) -> str:
    """The topic of a note that holds only if the column's type was found to be float64."""
    return f"{column}$float64"


def widest(kinds: Iterable[AttributeType]) -> AttributeType:
    """The narrowest type that holds values of all these types."""
    distinct = set(kinds)
    if len(distinct) == 1:
        return distinct.pop()
    if distinct == {"int64", "float64"}:
        return "float64"
    return "timestamp" if distinct == {"date", "timestamp"} else "string"


def column_names(count: int) -> list[str]:
    """For columns that have none. Numbers would make them look like the values of a vector."""
    return [f"column_{string.ascii_lowercase[n % 26] * (n // 26 + 1)}" for n in range(count)]
