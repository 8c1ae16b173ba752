# The coordinators grew by 0.8 MB a minute in a soak

- **Found by** a tester (a model), in a soak of 47 minutes. The figure is for three coordinators together.
- **Most of it is a buffer that was still filling.** A write leader remembers the last 4M written IDs, at 8 bytes each. The soak writes about 1,100 IDs a second, which makes 0.53 MB a minute
  for about an hour on one coordinator, and for three if the writes are spread evenly. That is calculated from the code and the load. The caches of manifests and partitions are bounded too, and were not full either.
- **Two real leaks**, found by reading every container of a coordinator's long-lived parts. Each coordinator kept the write leader's term and the record of every collection that it had served,
  unless it was asked about that collection again after the drop. The soak drops one every few seconds. The steward's round that forgets layouts, which every coordinator runs, now forgets these too.
- **What was measured.** Four minutes of the same soak on 0.6.0, with the size of every container sampled each minute. The heap in use stayed at 29 to 34 MB for each coordinator, and its free part grew by up to 6 MB,
  since a coordinator keeps freed pages on purpose. That run was too short to show either a leak or a plateau.
- **Test.** `tests/data/test_forgetting.py`.
- **Open.** No soak has run for long enough to see the memory level off. A few bytes also stay for each node that was ever a member, and for each dropped collection whose last seal had failed.
