"""What `match` is asked for."""

import msgspec

from medoid.errors import BadRequest, TooLarge
from medoid.rows.schema import Schema

MAX_TOP = 1_000_000


class Options(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    above: float | None = None
    below: float | None = None
    top: int | None = None

    def check(self, schema: Schema) -> None:
        if [self.above, self.below, self.top].count(None) != 2:
            raise BadRequest("give exactly one of --above, --below and --top")
        for name, cosine in ("above", self.above), ("below", self.below):
            if cosine is not None and not -1 <= cosine <= 1:
                raise BadRequest(f"--{name} is a cosine, so it must be from -1 to 1, not {cosine}")
        if self.top is not None and not 1 <= self.top <= MAX_TOP:
            refusal = BadRequest if self.top < 1 else TooLarge
            raise refusal(f"--top must be from 1 to {MAX_TOP:,}, not {self.top:,}; --above has no limit")
