# Ordinary Python calls raised errors that are not medoid's

- **Found by** a tester (a model).
- **Showed** with an empty list of files, a data frame as `attributes`, `with_=None`, and NumPy's text in a list of columns.
- **Cause.** The layout assumed a file, a frame was asked for its truth, None was joined, and only the outermost value of an option was made plain.
- **Fix.** The empty list is refused where files are laid out. The other three are answered. An attribute whose name is not text is refused.
- **Test.** `tests/client/test_ordinary_calls.py`.
- **Cost.** None.
- **Failed first.** A check in `open_source` missed imports, which lay their files out by another way, and `Points` asked a frame for its truth in a second place.
