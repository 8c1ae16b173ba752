# After one flipped bit, coordinators accepted revoked tokens

- **Found by** a model testing under faults (`etcd-bit-keeps-revoked-token`).
- **Showed** as 200 for a revoked token and 401 for a new one, long after the member had been replaced.
- **Cause.** The copies of the tokens, the nodes and the clock are read again only past the highest revision seen, and that was one member's word.
- **Fix.** As in [etcd-bit-loses-writes](etcd-bit-loses-writes.md): no revision reaches them unconfirmed.
- **Test.** `tests/catalog/test_witness.py` ("written later").
- **Cost.** None beyond that fix's.
- **Tried.** Nothing that failed.
