# The nodes resumed without comparing the files with what had landed

- **Found by** a tester of imports (a model).
- **Showed** as a mixture of old and new vectors, from a server that gives neither a time nor an ETag.
- **Cause.** A file whose parts had all landed was passed over.
- **Fix.** The parts from before a transfer's submission are read again and compared, whatever the server gives, as a client does.
- **Test.** `tests/transfers/test_reruns.py`: `test_files_that_have_changed_unseen_are_not_taken_for_those_that_were_written`.
- **Cost.** A resumed transfer reads all its files.
