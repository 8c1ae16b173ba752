# A pattern with repeated slashes read only the top folder, or nothing

- **Found by** a model testing the fixes to patterns (`pattern-with-extra-slashes`). The fix of s3-pattern-skips-double-slash made the refusal a partial read.
- **Showed** as 100 of 300 rows for `d///**/*.parquet`, and as "no file" for `d//**/*.parquet`.
- **Cause.** The pattern kept its empty parts, which listed paths lack.
- **Fix.** Repeated slashes count as one: on a disk anywhere, and elsewhere from just before the first wildcard.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** On a store, `d//*` now also matches `d/a`.
