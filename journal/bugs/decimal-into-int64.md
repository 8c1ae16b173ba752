# Whole decimals were rounded into an int64 attribute

- **Found by** a model testing the clients (`decimal-into-int64`).
- **Showed** as 100 users that became one or two.
- **Cause.** The cast went through float64.
- **Fix.** A decimal is cast straight to int64, or refused. A long integer in CSV is likewise refused by a float64 attribute that would round it.
- **Test.** `tests/rows/test_values.py`.
- **Cost.** None that was noticed.
