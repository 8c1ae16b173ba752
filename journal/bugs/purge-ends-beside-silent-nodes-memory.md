# A purge ended though a silent node might have ended jobs' outputs

- **Found by** a model reading the manual.
- **Showed** only as a caveat in the manual: such outputs could stay for an hour.
- **Cause.** A purge waited for the memory of compute-only nodes alone.
- **Fix.** It names any node whose memory it could not clear. A departed node's memory is cleared before its record goes.
- **Test.** tests/operations/test_departed_disks.py: `test_a_node_that_falls_silent_before_its_memory_is_cleared_is_named`.
- **Cost.** None.
