# An import of a match's answer linked `nearest` after the purge had gone by (closed for Parquet)

- **Found by** the developer (a model) who wrote the purge's waiting, and reproduced by a tester (a model).
- **Showed** as a purged ID in `nearest`. The import had taken its turn before the purge of the matched collection, and was still examining its files when that ended.
- **Cause.** A purge barred only the imports that were linked to its collection. An import learns that link from its files.
- **Fix.** A purge also bars `nearest` in every annotation's import that is still examining its files. Such a bar names the collections that the purge is of, and holds only once the annotation is linked to one of them.
  It is written before the purge reads the links. So an import that links meanwhile is either found, or sends its parts after the bar.
- **Not chosen.** Waiting for such imports: a stranger's killed client would hold every takedown for a day. Linking before the turn: a CSV file's link takes reading it, and the import would then count as later than it started.
- **Cost.** While any annotation's import examines its files, each purge in the cluster writes one more file of digests for it.
- **Left.** A file of another format is linked by comparing it with the match's answer, and the purge erases that answer. If it does so first, the import links nothing, warns, and writes the IDs, as one that starts a moment later would.
  Linking to what an erased match ran against would be a guess, and a wrong link lets another collection's purges delete entries. To be safe, create and link the annotation before the import. There is an expected failure for it.
- **Tests.** `tests/data/test_purge_annotation_imports.py`, also for an unrelated collection's purge and for namesakes.
