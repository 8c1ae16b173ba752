"""Text in a CSV file that a spreadsheet would run as a formula gets a ' in front."""

import pyarrow.compute as pc

from medoid.rows.attributes import Column

# Text that already looks escaped is escaped once more, so that reading back is exact.
_FORMULA = r"('*[=+\-@\t\r])"


def escape_text(texts: Column) -> Column:
    return pc.replace_substring_regex(texts, f"^{_FORMULA}", r"'\1", max_replacements=1)


def unescape_text(texts: Column) -> Column:
    return pc.replace_substring_regex(texts, f"^'{_FORMULA}", r"\1", max_replacements=1)
