"""Whether a folder's file that is not read may yet hold rows like the others'."""

import posixpath
import re
from collections.abc import Collection, Iterator, Mapping, Sequence

from medoid.errors import BadRequest
from medoid.readers.files import File, reading
from medoid.readers.folders import base_of, pattern_of
from medoid.readers.formats import format_of
from medoid.readers.reader import Reader
from medoid.rows.vector_columns import FEW, VECTOR_WORD, NoVectors

_UNREAD = {".h5", ".hdf5", ".hdf", ".orc", ".avro", ".lance", ".tfrecord", ".tfrecords", ".mat"}
_NOT_ROWS = re.compile(r"(?i)model|weights|checkpoint|ckpt|encoder|optimizer|labels")
_TOP_BYTES = 1 << 18


def lost_shards(unread: Mapping[File, BadRequest | None], read: Sequence[Reader]) -> Iterator[File]:
    """Those that may hold rows: by name, by format, or by their text. Each has its error, if any."""
    yield from named_like_shards(unread, files := [each.file for each in read])
    bases, endings, companions = (
        set(map(base_of, files)),
        {file.suffix for file in files},
        _companions(unread, files),
    )
    first = max(read, key=lambda reader: (reader.dim or 0, bool(reader.rows)))
    for file in (file for file in unread if file.size):
        is_other = _NOT_ROWS.search(file.stem) and not VECTOR_WORD.search(file.stem)
        is_other = is_other or base_of(file) in bases or file.size < 4 * (first.dim or 0)
        is_damaged = unread[file] is not None and not isinstance(unread[file], NoVectors)
        is_text = file.suffix in ("", ".txt", ".json") or (file.suffix in endings and first.is_text)
        if file.suffix in _UNREAD and not is_other:
            yield file
        elif file.suffix not in companions and (is_text or is_damaged):
            with reading(file.name):
                if _has_text_like(first, file, is_damaged):
                    yield file


def named_like_shards(unread: Collection[File], read: Sequence[File]) -> Iterator[File]:
    """Such as `part-3.pt` or `b.parquet.tmp`."""
    patterns, endings = set(map(pattern_of, read)), {file.suffix for file in read} - {""}
    companions = _companions(unread, read)
    for file in (file for file in unread if file.size and file.suffix not in companions):
        if pattern_of(file) in patterns or posixpath.splitext(file.stem)[1] in endings:
            yield file


def _companions(unread: Collection[File], read: Sequence[File]) -> set[str]:
    """The endings of pictures or copies, which have the names of files that are read."""
    bases = set(map(base_of, read))
    return {file.suffix for file in unread if base_of(file) in bases} - {file.suffix for file in read}


def _has_text_like(shard: Reader, file: File, is_damaged: bool) -> bool:
    is_json = format_of(file) == "JSON"
    with file.stream() as source:
        text = source.read(_TOP_BYTES)
        if not shard.dim:  # entries are known by the names of their columns
            names = (
                re.findall(rb'"([^"]*)"\s*:', text)
                if is_json
                else re.split(rb'[,;\t|"\r]', text.partition(b"\n")[0])
            )
            shared = {name.encode() for name in shard.names}.intersection(names)
            return len(shared) > 1 or (is_damaged and bool(shared))
        if not is_json:
            lines = rf"(?:^.{{0,80}}?(?:[0-9]+\.[0-9eE+-]++[ \t,;\]]*+-?){{{min(shard.dim, 16)}}}.*\n){{2}}"
            return bool(re.search(lines.encode(), text, re.M))
        if re.search(rf'"{re.escape(shard.vector or "vector")}"\s*:(\s*\[)+\s*-?[0-9]+\.'.encode(), text):
            return True
        # JSON has many shapes, and in a batch the vectors may come after all its IDs and texts.
        vector = re.compile(rb"\[(?:\s*+[-+.0-9eE]++\s*+,){%d}\s*+[-+.0-9eE]++\s*+\]" % (shard.dim - 1))
        while text and is_damaged and shard.dim > FEW:
            if vector.search(text + (text := source.read(_TOP_BYTES))):
                return True
    return False
