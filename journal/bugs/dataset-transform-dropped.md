# A Hugging Face data set's transform was dropped

- **Found by** a model testing the clients (`dataset-transform-dropped`).
- **Showed** as the raw vectors stored, under the raw IDs.
- **Cause.** A transform is kept as the format, which asking for Arrow replaced.
- **Fix.** A column gives what iterating over it gives. A whole data set with a transform is refused: it often serves only to augment pictures, so either may be meant.
- **Test.** `tests/client/test_foreign_inputs.py`.
- **Cost.** Such a data set needs `map` or `with_format(None)`.
