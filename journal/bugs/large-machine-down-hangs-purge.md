# With one machine down that ran over half of the nodes, a purge never returned

- **Found by** a model testing writes and purges (`large-machine-down-hangs-purge`).
- **Showed** as a purge that stayed in `collecting`, with its rows on every running node. Nothing was repaired or collected either.
- **Cause.** A steward that heard under half of the nodes took itself for cut off, and so did each next one.
- **Fix.** It also goes on if all the silent nodes are on one machine and two machines answer, as it always did with equal machines.
- **Test.** `tests/data/test_survey_reach.py`.
- **Cost.** The others then make that machine's copies again, as far as they have room.
- **Two promises disagreed.** Service goes on with one machine down, and a steward that hears under half of the nodes deletes nothing. Both cannot hold on uneven machines.
  The first is kept, and `docs/storage.md` states the exception to the second.
