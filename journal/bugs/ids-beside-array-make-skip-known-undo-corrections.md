# `ids.txt` made a known array unknown

- **Found by** a tester of the fixes (a model).
- **Showed** as 20 of 20 deleted and purged rows back, at the first `--skip-known` after the upgrade.
- **Cause.** The fix of [ids-beside-a-named-array-are-ignored](ids-beside-a-named-array-are-ignored.md) took the list as metadata also under `--id-from-path`, which changed the file's mark.
- **Fix.** It is not looked for then. Any other import of such an array was refused, and so left no mark.
- **Test.** `test_an_array_that_is_named_has_the_ids_beside_it` in `tests/client/test_which_ids.py`.
- **Cost.** None.
