# Values from Python changed on the way to Arrow

- **Found by** a model checking public reports of other tools' bugs, a model checking what the code assumes of its libraries, and a model testing the
  clients (`python-column-changed`, `python-values-changed-on-insert`, `missing-date-becomes-year-one`).
- **Showed** as 0.75 stored as 0, times at midnight, and NaT as the year 1.
- **Cause.** `pa.array` takes a type from some values and cuts the others to fit.
- **Fix.** `rows/values.py` looks at every value's type, widens what it can exactly, and refuses the rest. Lists, frames, nested values, JSON files
  and JSON over HTTP all pass it.
- **Test.** `tests/rows/test_values.py`.
- **Cost.** A frame of 100,000 rows with object columns takes 0.26 s of CPU, from 0.11 (one run).
