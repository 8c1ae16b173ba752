# A slow node held up the end of an import

- **Found by** a reader of the journal (a model).
- **Showed** in reading: only a node that failed lost its file.
- **Cause.** A part had an hour.
- **Fix.** A part that takes eight times the others' median, and at least 10 s, is dealt again once half the readers are idle. The first version lacked that condition, and would have dealt every file again when all nodes were busy. That happens at most three times for a file, each after twice the wait.
- **Test.** `tests/transfers/test_reruns.py`: `test_an_import_ends_though_one_reading_of_a_file_never_does`.
- **Cost.** A file on a server that is far slower than the others loses up to 70 s. An import of one file has nothing to compare with, until its first part has landed.
