# Lists of snapshots exhausted a coordinator

**Found by** a tester of limits and quotas (a model).

**How it showed.** Six readers listed 4,000 snapshots of a collection with 256 long attribute names. The coordinator took gigabytes, and stalled.

**Cause.** Each item repeats the schema, and the list was encoded in one call on the event loop.

**Fix.** The router sends every long list that a GET returns in pieces of 256 KiB, as its reader takes them. In memory the items share one schema. Pages would have cut the list short for existing programs.

**Test.** tests/coordinator/test_long_lists.py.

**Cost, and what is left.** A long list has no `Content-Length`. It is as long as before, and the client holds all of it.
