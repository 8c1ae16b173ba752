# A mostly empty text column had a large input read once more

- **Found by** a tester of the fixes to imports (a model).
- **Showed** as one more download of all files, vectors included, of a Parquet input of over 1M rows. The rows were right.
- **Cause.** A column that is nearly empty in its first 1,000 rows is doubted, since its only text may be a line of units. [The check for such lines](refused-import-leaves-text-types.md) then read the whole of every file that has a text there.
- **Fix.** One sound row that needs a type settles it. So for each doubted column only the first file with such a value is checked, and the check stops once it is past those values. That also covers keys of digits with a few letters among them.
- **Set aside.** Not doubting a column without numbers would let a line of units make text of an empty one. A vote over all files would be one more guess.
- **Left.** Text files, and inputs of up to 1M rows, are still checked whole if a column is doubted.
- **Tests.** `tests/transfers/test_guessed_types.py`.
- **Cost.** One more kind of question to the nodes. A bad row after a sound text is found by the import itself, as any other is.
