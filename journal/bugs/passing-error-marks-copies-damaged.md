# A passing error marked sound copies as damaged

- **Found by** models testing libraries (`passing-error-marks-copies-damaged`) and guards (`no-descriptors-marks-files-lost`).
- **Showed** as files with "no copy within reach" until a restart, after seconds without file descriptors.
- **Cause.** Any `OSError` set the mark, and only a repair from an unmarked copy cleared it.
- **Fix.** A lack of descriptors or memory marks nothing. A node checks its marked copies again every few seconds, against the digest that they failed on.
  An unreadable inode is one damaged copy, and no longer stops the listing or the start. A disk on which an open hangs gives no listing, and `status` names its node.
- **Test.** `tests/storage/test_disk_faults.py`.
- **Cost.** A copy that is really damaged is read again, at the scrub's rate, until repair replaces it.
