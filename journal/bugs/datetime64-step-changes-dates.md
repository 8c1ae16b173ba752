# NumPy's times with a stepped unit became other dates

- **Found by** a model testing the clients (`datetime64-step-changes-dates`).
- **Showed** as 1977-09-28 for 2024-03-07 in `datetime64[7D]`.
- **Cause.** Arrow ignores the step.
- **Fix.** Such an array is cast to the plain unit first.
- **Test.** `tests/readers/test_rare_inputs.py`.
- **Cost.** None that was noticed.
