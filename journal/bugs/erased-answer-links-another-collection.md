# A match's answer in CSV was linked to the wrong collection (fixed)

- **Found by** a tester, from the author's own doubt.
- **Showed** when the file's job had been deleted or had expired, and a purge had erased a match against another collection. The annotation was linked to that one, for good.
  Its purges would take entries that only had the same IDs, and those of the right collection would miss them.
- **Cause.** The link rested on there being just one erased match, which says nothing of the file.
- **Options.** Refusing whenever an answer is erased would strike every team that purges daily.
- **Fix.** The client fetches the vectors of the file's first 64 pairs by a filter, and links only if most of the pairs that are still there have the file's cosine. Otherwise the import is refused until the owner links it.
- **Test.** `test_an_erased_answer_links_only_files_that_have_its_cosines`, in `tests/data/test_purge_annotation_imports.py`.
