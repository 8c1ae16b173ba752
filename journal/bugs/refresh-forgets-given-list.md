# A refresh forgot the list of given points

- **Found by** a tester of refreshes (a model).
- **Showed** as 5 given points for 45.
- **Cause.** A list and a filter's rows were stored as one, which a new filter replaced.
- **Fix.** A result says whether it had a list, and the refresh then asks for it.
- **Test.** `tests/cluster/test_refresh.py`: `test_given_points_are_neither_stale_nor_dropped`.
- **Cost.** A field of the result. A result of 0.7.0 cannot tell. See [the design](../what-has-changed.md).
