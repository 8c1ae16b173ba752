# Checking and placing rows

Every inserted byte is checked and sorted by partition on a coordinator, and import should reach 500 MB/s. The same
functions serve the in-process mode, so both give the same shares. Times are medians of 5 on one thread of a busy Xeon,
for 1,000,000 rows of 64 float16 values (128 MB).

## Finding bad vectors

| way | seconds |
|---|---|
| `isfinite(x).all(1) & (x != 0).any(1)` | 0.24 |
| the whole check, with one integer maximum for each row | 0.06 |

Without its sign bit a float sorts as its bits do. The largest masked word of a row is 0 only if the row is all zeros,
and at least the bits of infinity only if it holds an infinity or a NaN. A test runs all 65,536 float16 values through
it. float64 is rounded first, so overflow shows as infinity and underflow as zeros. Sound vectors are not copied.

A float16 collection refuses float32 that it cannot hold exactly. Rounding it would be convenient, but the objective
would then be exact for vectors that the user never sent.

## Placement

Arranging takes 0.11 s with integer IDs and 0.26 s with 32-character strings; the difference is mostly one xxh3 call for
each string. A partition is a range of the hash, so one sort orders both partitions and rows. That sort is NumPy's
unstable one; only rows with equal hashes are then compared by ID and position, which finds both rewrites and
collisions. Arrow's `take` joins chunks before it gathers, so chunked vectors are scattered to their places instead.

## Arrow bytes from outside

The first version validated the table in full and stopped there. That bounds no memory:

- A compressed buffer is inflated to the size it claims, before any validation. A test showed a zstd body being accepted.
  pyarrow has no option against it, so the compression field of each message is read from its FlatBuffer, and
  compressed bodies are refused.
- A dictionary or view column can point a million rows at one long value, and null columns take no bytes at all. The
  unfolded size is now added up from the lengths, and capped, before anything is decoded.

60,000 randomly damaged bodies gave either a clear refusal or a sound table.

## Filters

lark parses, and the tree is evaluated directly with `pyarrow.compute`. Checking a filter is running it on an empty table
of the schema, so there is no second type checker to drift from the evaluator. `source in (...) and day >= 270` takes
2.5 ms on 200,000 rows. 3,000 random filters agree with SQLite. Arrow differs from SQL in three places, each handled:
`is_in` is false for a null, so `not in` would keep nulls; it looks floats up by their bits, so -0.0 is not 0.0; and an
int64 past 2^53 does not compare with a float. NaN attributes are stored as null, so that no third kind of value exists.

## Common values

Each share keeps at most 1,000 values of a column, and drops every value that ties with the first one left out. Keeping
an arbitrary 1,000 would send a million URLs from 1,000 shares to say nothing. The counts dropped add up to a bound on
the error, which is reported.
