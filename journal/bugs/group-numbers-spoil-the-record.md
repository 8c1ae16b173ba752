# Many groups' numbers made a job's record unreadable

- **Showed** as "internal error: ValidationError" for a job that passed on the `group_parameters` of a result with 50 of them. From then on the list of jobs failed too.
- **Found** by a model testing whether a result repeats from what it records. It was never released.
- **Cause.** A request of over 768 bytes goes to a file, and the record gets a stand-in for each long field. The stand-in for any list was a list of one text, and this list holds pairs.
  The tests had at most two groups with a number of their own.
- **Fix.** A stand-in has its field's type (`coordinator/jobs/requests.py`).
- **Besides.** The report and `jobs show` printed the numbers as Python's tuples, which `--group-parameters` refuses. They now print JSON.
- **Test.** `tests/client/test_groups_of_different_widths.py`, on a cluster, and for every field of `Request`.
