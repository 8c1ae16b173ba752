# An insert of int8 vectors passed every quota

**Found by** a tester of limits and quotas (a model).

**How it showed.** One Arrow insert got 200 and took 267 MiB, where all teams had 100. The next team's import was refused.

**Cause.** A body that is handed to a node was counted by its length. When it came back as too large for that, the write had been admitted already, so its real size was passed over.

**Fix.** As in [node-import-passes-quota.md](node-import-passes-quota.md): a write is admitted again whenever it turns out larger than its claim.

**Test.** `test_rows_that_a_node_unfolds_count_by_their_real_size` in tests/operations/test_who_pays.py.

**Cost, and what is left.** None that was measured.
