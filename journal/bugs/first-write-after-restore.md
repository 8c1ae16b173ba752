# A running client's first write after a restore failed with Conflict

- **Found by** a model listing the promises (D4 in [promises-settled.md](../promises-settled.md)). It has no script.
- **Cause.** A restore ends every ticket, since it has no receipts. The client took a new one only for the next call.
- **Fix.** The transport counts the copies of a request that were sent and not refused. With none, the write cannot be in the backup, and the client sends it again with a new ticket.
  Otherwise it raises `Unavailable`, as for any write whose outcome is unknown.
- **Test.** `tests/operations/test_backups.py`: `test_a_client_from_before_a_restore_goes_on`, which asked for the Conflict before. The fault runs no longer excuse one.
- **Cost.** None. A client of 0.3.0 still gets the Conflict: a coordinator cannot tell its first copy from a late one.
