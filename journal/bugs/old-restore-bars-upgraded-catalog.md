# A catalog that 0.3.0 restored, after a restore by this release, was refused once it was upgraded

- **Found by** a model testing the guard on replaced catalogs (`old-restore-bars-upgraded-catalog`).
- **Showed** as 503 for every request, also after a restart.
- **Cause.** Release 0.3.0 records no succession, so the nodes took its catalog for the one that the first restore replaced.
- **Fix.** A succession has the clock that its restore set. A later restore that meets that heir's files leaps past it by 10^8 s, which no replaced catalog has done.
  A restored catalog that is so far past every succession of its name, by the word of two machines, records its own, and so bars the earlier heir too.
  During the upgrade a node takes the calls of 0.3.0 again if its own files have stamps that far on, or if the heir that barred them has been succeeded.
- **Not chosen.** Any later clock. A catalog that 0.3.0 restored before, unseen by the next restore, has about the same clock as that one's heir.
- **Tests.** `tests/data/test_restore_doubts.py`: `test_a_catalog_that_release_3_restored_after_this_release_did_is_served` and the next; `tests/node/test_succession.py`.
- **Limits.** An upgraded node that got no file from the second catalog refuses the calls of 0.3.0 until one coordinator is upgraded. If the first restore was cut short at its very last step,
  or the second met none of its files, the catalog is still refused. Deleting `successions.json` in each stopped node's folder lifts that.
- **Since then** [generations](../generations.md) have replaced the successions. This fix and its tests went with them, as 0.3.0 no longer runs beside a later release.
