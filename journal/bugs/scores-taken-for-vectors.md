# Class scores were taken for the embeddings

- **Found by** a case that was held back from the developers (`scores-taken-for-vectors`).
- **Showed** as picks by three probabilities, beside a vector for each token.
- **Cause.** A column that cannot be read did not count as a longer vector.
- **Fix.** Vectors for each token count by their length, in tables and in `.npz`.
- **Test.** `tests/readers/test_kept.py`.
- **Cost.** None that was noticed.
