# While credentials were renewed, teams got 401 for valid tokens

- **Found by** a model testing the operator's tools (`nodes-401-reaches-teams`).
- **Showed** as `Unauthorized` for inserts and jobs, in plain text, once two of four machines had new credentials and the coordinator did not. Nothing was lost.
- **Cause.** A node's 401 went up as it was, and only `Unavailable` makes a caller turn to another node.
- **Fix.** A peer with another secret counts as unreachable, as one with another certificate does. The message still names the cause.
- **Test.** `test_a_call_without_the_secret_is_refused_and_can_be_tried_elsewhere` in `tests/net/test_transport.py`, which expected the 401 before.
- **Cost.** None.
