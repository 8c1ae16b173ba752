# A match that is sent other rows under a used ID gives the first answer

- **Found by** a tester of the HTTP interface (a model).
- **Shows** as nothing but 200s, and the answer for the earlier rows.
- **Cause.** A finished match deletes its pieces, so a later piece was acknowledged without a comparison.
- **Fix.** The stored result keeps each piece's digest. The same piece gets 200, and another gets 409.
- **Test.** `tests/cluster/test_changed_names.py`.
- **Cost.** A digest for each piece in the result, which 0.5.0 passes over. A result of 0.5.0 has one digest for all, so a repeat is refused if it had several pieces.

Refusing every piece after the end would be simpler, but the retry of a last piece often comes after it.
