# Another team's stopped import could hold a purge, with the rows still on the disks (closed)

- **Found by** a tester (a model), by reading, and then on a simulated cluster.
- **Showed** in two ways. Once the IDs purged beside an annotation's unfinished import passed the limit on bars, every purge of the parent stayed `erasing` until that import ended, for up to seven days. It retired no snapshot, and named no cause.
  And while that import's stage was out of reach, the purge rewrote none of its own collection's files.
- **Cause.** The limit is a refusal for the one who asks, but here nobody was asking. Any error in an annotation's stage ended the purge's whole step.
- **Fix.** An import whose bars are full loses its stage and cannot be resumed, and says so when it is run again. A purge that its own team asks for is still refused.
  A stage that is out of reach is named in `waits_for_annotations`, and everything else is erased meanwhile. The annotation is searched again afterwards, since the stage may have been committed.
- **Not chosen.** Abandoning the import. Its next run would count as a new one, and write the purged IDs without a word.
- **Tests.** The last two in `tests/data/test_purge_annotation_imports.py`.
