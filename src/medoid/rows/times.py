"""Times that are written as text."""

import pyarrow as pa
import pyarrow.compute as pc

from medoid.rows.schema import ARROW_TYPES

ISO_DATE = "[0-9]{4}-[0-9]{2}-[0-9]{2}"
OFFSET = "[+-][0-9]{2}(:?[0-9]{2})?"
ISO_TIME = ISO_DATE + r"([ T][0-9]{2}:[0-9]{2}(:[0-9]{2}(\.[0-9]+)?)?" + f"(Z|{OFFSET})?)?"


def times_in_text(texts: pa.Array | pa.ChunkedArray) -> pa.Array | pa.ChunkedArray:
    """Text that matches ISO_TIME as microseconds in UTC. No zone means UTC. Raises ArrowInvalid."""
    # Arrow wants a zone on all values or on none, and no digits past the unit.
    texts = pc.replace_substring_regex(texts, f"^({ISO_DATE})$", r"\1T00:00")
    texts = pc.replace_substring_regex(texts, r"(\.[0-9]{6})[0-9]+", r"\1")
    texts = pc.replace_substring_regex(texts, r"([ T][0-9:.]+)$", r"\1Z")
    return texts.cast(pa.timestamp("us", "UTC")).cast(ARROW_TYPES["timestamp"])
