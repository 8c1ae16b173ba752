# The current folder's name was read as part of a pattern

- **Found by** a model testing the clients (`brackets-in-current-folder`).
- **Showed** as a delete, in `batch[2]`, of the IDs that `../batch2` listed.
- **Cause.** The path was made absolute before it was matched.
- **Fix.** The parts that the current or the home folder adds are taken literally.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** None that was noticed.
