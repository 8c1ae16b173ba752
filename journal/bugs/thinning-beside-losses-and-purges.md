# Thinning dropped rows that `accept-loss` had brought back, and hid fingerprints from a purge

- **Found by** the author of a test that races it (a model).
- **How it showed.** A segment was thinned by a delete that was then lost and undone with `--keep-outdated`. The thinned file was still published, so snapshots lacked rows that they counted. Apart from that, a thinned segment kept the fingerprint of a purged ID. The race with a split showed nothing.
- **Cause.** A merge compared only its inputs, though thinning also rests on the later segments. And a purge rewrites only the segments that have a version of its rows.
- **Fix.** No merge is published if a loss was accepted since its round began. A thinned segment keeps only the fingerprints of IDs that it still has.
- **Test.** `tests/data/test_thinning_races.py`.
- **Cost.** The steward reads the keys of a thinned segment.
