# A catalog that 0.3.0 restored, after a restore by this release, is refused once it is upgraded

- **Found by** a model testing the guard on replaced catalogs (`old-restore-bars-upgraded-catalog`).
- **Showed** as 503 for every request, also after a restart.
- **Cause.** Release 0.3.0 records no succession, so the nodes take its catalog for the one that the first restore replaced.
- **Open.** No fix was tried. A finished restore that is later than the succession could tell the two apart.
- **Test.** The last of `tests/data/test_restore_doubts.py`, expected to fail.
