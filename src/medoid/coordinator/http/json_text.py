"""Looking through JSON from outside a slice at a time, since one long call would stop every other request."""

import contextlib
from collections.abc import Iterator

import msgspec
import numpy as np
import pyarrow as pa

from medoid.errors import BadRequest, TooLarge
from medoid.rows.ids import id_array

MAX_DEPTH = 16
_MOST_MARKS = 8 << 20  # brackets and colons, each of which may become an object
_SLICE = 256 << 10
_MARKS = b'"[]{}:'
_OTHERS = bytes(set(range(256)) - set(_MARKS))
_STEP = np.zeros(256, np.int8)
_STEP[list(b"[{")], _STEP[list(b"]}")] = 1, -1
_IDS = msgspec.json.Decoder(list[int | str])


def check_shape(text: bytes | memoryview) -> None:
    """Refuse what is nested deeper, or has more parts, than any message."""
    depth = count = 0
    for piece, in_string in _slices(text):
        marks = np.frombuffer(piece.translate(None, _OTHERS), np.uint8)
        quotes = marks == ord('"')
        marks = marks[~quotes & (np.cumsum(quotes) % 2 == in_string)]
        depths = depth + np.cumsum(_STEP[marks])
        if depths.max(initial=0) > MAX_DEPTH:
            raise BadRequest(f"the JSON is nested more than {MAX_DEPTH} deep")
        if (count := count + len(marks)) > _MOST_MARKS:
            raise TooLarge("the JSON has too many lists, objects and keys: send fewer at a time")
        depth = depths[-1] if len(depths) else depth


def read_ids(text: memoryview) -> pa.ChunkedArray:
    """A valid JSON list, as IDs. In Python's objects they would take several times the room."""
    inside, chunks, start, offset = text[1:-1], [], 0, 0
    for piece, in_string in _slices(inside):
        if (comma := _last_comma(piece, in_string)) >= 0:
            chunks.append(id_array(_IDS.decode(b"[%b]" % bytes(inside[start : offset + comma]))))
            start = offset + comma + 1
        offset += len(piece)
    chunks.append(id_array(_IDS.decode(b"[%b]" % bytes(inside[start:]))))
    if not len(chunks[0]):  # only blanks
        return pa.chunked_array([], pa.int64())
    if {chunk.type for chunk in chunks} == {pa.int64(), pa.uint64()}:
        with contextlib.suppress(pa.ArrowInvalid):  # some are negative
            chunks = [chunk.cast(pa.uint64()) for chunk in chunks]
    if len({chunk.type for chunk in chunks}) > 1:
        raise BadRequest("IDs must be all 64-bit integers or all strings")
    return pa.chunked_array(chunks)


def _slices(text: bytes | memoryview) -> Iterator[tuple[bytes, bool]]:
    """Each with its escapes blanked, so that every quote counts, and whether it starts within a string."""
    in_string = escaped = False
    for start in range(0, len(text), _SLICE):
        piece = bytes(text[start : start + _SLICE])
        piece = (b"_" + piece[1:] if escaped else piece).replace(b"\\\\", b"__").replace(b'\\"', b"__")
        yield piece, in_string
        in_string, escaped = in_string ^ bool(piece.count(b'"') % 2), piece.endswith(b"\\")


def _last_comma(piece: bytes, in_string: bool) -> int:
    """The last that is outside of strings, or -1."""
    characters = np.frombuffer(piece, np.uint8)
    inside = np.logical_xor.accumulate(characters == ord('"')) ^ in_string
    commas = np.flatnonzero((characters == ord(",")) & ~inside)
    return int(commas[-1]) if len(commas) else -1
