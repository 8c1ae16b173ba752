# `ids.txt` was found only if its folder was given

- **Found by** a tester of the clients (a model).
- **Showed** as 14 of 20 excluded rows among the picks, since the IDs were row numbers.
- **Cause.** The list was looked for only among the files that the paths listed.
- **Fix.** One array that is named looks for a list of its own length beside it. A list of another length may be another array's, and is left alone.
- **Test.** `test_an_array_that_is_named_has_the_ids_beside_it` in `tests/client/test_which_ids.py`.
- **Cost.** Up to eight more look-ups for a lone array.
