# A tensor for each row was read as one long vector

- **Found by** a model checking public reports of other tools' bugs (`token-tensor-flattened`).
- **Showed** as vectors of 40 values for a shape of (5, 8).
- **Cause.** The tensor's flat storage was taken without its shape.
- **Fix.** A shape with two axes longer than 1 is refused, as nested lists are.
- **Test.** `tests/readers/test_kept.py`.
- **Cost.** None that was noticed.
