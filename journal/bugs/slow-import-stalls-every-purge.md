# One slow import stalled every purge

**Found by** a tester (a model).

**How it showed.** While a node read one part of another team's import from a slow server, no purge ended, and its rows stayed on the disks.

**Cause.** The part's stamp was taken before the read, which may take an hour. The cluster's floor waits for every stamp, and purges and deletions wait for the floor.

**Fix.** After 10 s the read gives up its stamp. Once the node has written the batch, it gets a new stamp, and its holders verify and stamp their copies as they do for repair. Holders that have begun to drain are replaced. If the copies have been deleted by then, the part fails and is read again, so safety does not rest on the time.

**Test.** tests/data/test_duties.py.

**Not explained.** The original case ran twice with the fix. At a load of about 500 on the box it still failed, and the purge ended 34 s after the server sped up. That run left no logs. The second, with the catalog watched to find the cause, passed in 51 s: no mark held the floor. So the first failure may be a second bug.

**Cost, and what is left.** A slow part is read once more from each of its three disks. A long seal or merge still holds the floor until it ends.
