# Versions that the refusal did not know became one number with no note (fixed)

- **Found by** a tester (a model).
- **Showed** in CSV with `22.1` and `22.10` beside `22.04`, with `1.2` and `1.2000`, and with over 256 versions. In JSON, `--types v=string` stored both `1.5` and `1.50` as `'1.5'`.
- **Cause.** A column that did not look like versions got neither a refusal nor a note. JSON's parser keeps no spelling.
- **Fix.** A new column of floats gets a note if a number with a zero at its end stands beside one with fewer decimals. Writers of floats either pad all numbers or none. `string` is refused for JSON's floats.
- **Tests.** `test_numbers_that_may_be_versions_are_pointed_out_unless_their_type_is_known` and the one after it.
- **Left.** The note compares numbers within one block of one file.
