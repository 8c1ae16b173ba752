# A list that was cut from the imported table was read by its `id` attribute

- **Found by** a model testing the clients (`list-takes-other-id-column`).
- **Showed** as 47 unlisted rows deleted, after `import --id-column key`.
- **Cause.** A collection does not know which column gave its IDs, and a list was read by its column `id`.
- **Fix.** A table of several columns is refused if its ID column is named like an attribute of the rows, unless it is a result or an export.
- **Test.** `tests/readers/test_rare_inputs.py`.
- **Cost.** Such a list must be saved with its IDs alone, even if its `id` was right.
