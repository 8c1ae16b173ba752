# A JSON batch that was cut short was left out of its folder

- **Found by** a tester of files and annotations (a model).
- **Showed** as 50 of 1,000 rows, with exit 0.
- **Cause.** Any `.json` file with an error was taken for a note, unless its first 256 KiB had one of the many shapes of rows.
- **Fix.** Among `.json` rows, a file that cannot be parsed is refused, whatever is left of it. Among any rows, JSON with an error is refused if anywhere it has a list of as many numbers as the vectors have.
  That also catches a batch that lacks a vector, and one past 256 MiB. Damaged CSV and JSON Lines are searched likewise among rows of another format.
- **A wrong guess.** An empty `.json` file looked like a cut one, but Spark writes those for empty partitions. It has no rows, as before.
- **Test.** `test_a_damaged_json_file_of_rows_is_not_left_out` in `tests/readers/test_whole_input.py`.
- **Cost.** Such a file is read once more. A `config.json` with comments is refused among `.json` rows.
