# A location cannot be revoked by its listed URL

- **Found by** a tester of the fixes to remote stores (a model).
- **Shows** as exit 2, for a folder with `%20` in its name.
- **Cause.** URLs are decoded on the way in, and not encoded on the way out.
- **Beside it.** Allowing the listed URL without `--write` granted another folder, and left the first one writable. Web locations had the fault too.
- **Fix.** Every reply escapes `%`, `?` and `#` in the URL of a folder or a web location. The stored one is unchanged.
- **Tests.** `test_a_location_is_changed_by_the_url_that_is_listed`, and the next.
- **Cost.** A client of 0.5.0 does not see that such a folder is a location, and reads it itself.
