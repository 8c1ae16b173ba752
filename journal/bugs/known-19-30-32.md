# Three admitted weaknesses that break no promise

A model listed them from the journal of 0.3.0. They were judged by reading, and no code was changed for them.

- **TLS 1.2 ticket keys last as long as the process** ([operations.md](../operations.md)). Traffic is encrypted, as promised. To open a recording takes a server's memory, which also has the
  cluster's secret, an admin's token, and so every row that is stored. What it adds is rows deleted, and teams' tokens sent over TLS 1.2, since the process started.
  Python cannot change the key of a context, and a machine's forked nodes must share it. With no tickets a new connection takes 7.3 ms, not 1.35, for each pair of nodes.
  The manual did not say this, and now does.
- **Inserts waited up to 13 s under what looked like one fault** ([faults-found.md](../faults-found.md)). It was two: one member's undiscovered damage, and a second member down.
  No time is promised then, and nothing was lost. Going on would mean trusting the damaged member, which `etcd-bit-loses-writes` rules out. A keeper gives up
  its disk only after both others have answered, and `status` now names two members that disagree on a read. The one wait of 9.6 s under a cut is still unexplained.
- **etcd 3.6 and 3.7 are accepted, and were never run.** They still were not: no build was at hand. docs/install.md says so. A flag that etcd does not know is refused
  before a seat or disk is given up (`tests/operations/test_etcd_versions.py`). Safety no longer rests on etcd's own check at a start, since a second member
  confirms every read. It does rest on the format of the log, and on a `.snap` file that shows a database to be a copy. Run the tests of the members before advising either.
