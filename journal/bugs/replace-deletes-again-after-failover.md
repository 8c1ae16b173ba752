# The deletes of `--replace` were made again by each run

- **Found by** a tester of imports (a model).
- **Showed** as a row deleted, inserted again, and deleted once more by the same import.
- **Cause.** Unlike parts, they left no receipt.
- **Fix.** Each delete is named by its file and its block of row numbers, and has a receipt for as long as the import lasts. Where the rows are found by a search, a later run finds others, but each falls into the same block.
- **Test.** `tests/transfers/test_reruns.py`: `test_the_deletes_of_a_replacement_are_made_once`.
- **Cost.** A new table of receipts. A client sends at least one request for each file that has shrunk, and a search keeps 8 bytes for each row that it finds.
- **Set aside.** Numbering them as parts. They would show in the list of an import's parts, and look like gaps to a purge.
