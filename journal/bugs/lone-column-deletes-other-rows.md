# A table's one column of labels was taken for IDs

- **Found by** a model testing the clients in this round (`lone-column-deletes-other-rows`).
- **Showed** as a delete of other rows.
- **Cause.** A lone column of any name was taken, also beside pandas' index.
- **Fix.** It must be distinct or named like IDs; beside an index, distinct and either named so or the only text. Its name is said on stderr. Distinct
  numbers with no index beside them are still taken.
- **Test.** `tests/readers/test_kept.py`.
- **Cost.** None that was noticed.
- **Since 0.7.0.** A lone column that the rows have too is refused ([why](../guessing-only-to-refuse.md)).
