# An ID among several lists was opened as a file

- **Found by** a model checking public reports of other tools' bugs (`id-among-lists-read-as-file`).
- **Showed** as an excluded document that was picked.
- **Cause.** Only the first entry decided whether there were several lists, and every string was a path.
- **Fix.** Any entry that is a list decides, and the others are IDs.
- **Test.** `tests/readers/test_kept.py`.
- **Cost.** None that was noticed.
