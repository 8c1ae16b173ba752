# Three sound columns were refused or misread

- **Found by** following up leads that had no script.
- **Showed**, and why:
  - A CSV header with a column named `inf` or `nan` was read as a row, and refused as a bad one. Those words counted as numbers.
  - `job.wait(columns=["a,b"])` gave the columns `a` and `b`. The names were joined with commas.
  - A bfloat16 column in safetensors was typed by its bits, as integers, and refused at the first fraction.
- **Fix.** Beside other names the two words are names; names with a comma are sent as the JSON list `column_list`; the column is float.
- **Tests.** `test_as_saved.py` and `test_formats.py` in `tests/readers/`, and `tests/client/test_downloads.py`.
- **Cost.** A coordinator of 0.3.0 refuses a name with a comma there.
