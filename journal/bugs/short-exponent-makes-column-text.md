# One cell `1e3` made a column of numbers text

- **Found by** a tester of files and annotations (a model).
- **Showed** as 20 of 20 picks that failed their filter, with no note.
- **Cause.** The pattern for floats wanted a sign in such an exponent, to keep codes as text. The note had another pattern, by which the cell was a number.
- **Fix.** An exponent of one or two digits needs no sign. A column of hex codes has other letters, and stays text. A number that is still not read, such as `03.5`, gets the note, and C's `-nan` is missing.
- **Test.** `test_a_number_may_have_an_exponent_with_no_sign` in `tests/readers/test_whole_input.py`.
- **Cost.** A column whose every code looks like `12e3` is now numbers, unless it is quoted. IDs keep their spelling.
