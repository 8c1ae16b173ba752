"""What `downsample` is asked for."""

import math
import re
from fractions import Fraction

import msgspec

from medoid.errors import BadRequest
from medoid.jobs.tasks import Job
from medoid.rows.schema import Schema

_MOST_FOR_ONE = 1_000  # rows for each that is kept. A region has more, and must keep one


class Options(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    keep: int | float | str

    def check(self, schema: Schema) -> None:
        _parsed(self.keep)


def _parsed(keep: float | str) -> int | Fraction:
    """A number of rows, or a share."""
    text = str(keep).strip()
    if re.fullmatch(r"[0-9]{1,18}", text) and int(text):
        return int(text)
    if found := re.fullmatch(r"([0-9]{1,18}|[0-9]{0,3}\.[0-9]{1,24}) ?(%?)", text):
        share = Fraction(found[1]) / (100 if found[2] else 1)
        if 0 < share < 1 or (share == 1 and found[2]):
            return share
    raise BadRequest(f"keep is a share, such as 30% or 0.3, or a whole number of rows, not {text[:40]!r}")


def rows_to_keep(job: Job, points: int) -> int:
    keep, least = _parsed(job.options["keep"]), -(-points // _MOST_FOR_ONE)
    wanted = keep if isinstance(keep, int) else keep * points
    if wanted * _MOST_FOR_ONE < points:
        raise BadRequest(
            f"downsample keeps at least {least:,} of these {points:,} rows: for fewer, use select"
        )
    return min(max(math.floor(wanted + Fraction(1, 2)), least), points)
