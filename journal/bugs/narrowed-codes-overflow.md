# AVX2 chose other picks, if the dimension was no multiple of 64

- **Found by** running the recorded subsets with `MEDOID_KERNEL=avx2`. The usual run takes only the fastest kernel. No release had it.
- **Showed** as other picks for k = 30 of rows with 300 numbers, with a value that was still exact. On a cluster of mixed CPUs, a task that ran twice could have ended its job.
- **Cause.** The route by challengers cuts the last 128 numbers out of each code. AVX2's 16-bit sums, and Winograd's product on AMD, rely on bounds that hold for each span of 64 from a code's start. A cut across spans broke them.
- **Fix.** Such a cut is encoded again. It is the only place that cuts codes by columns.
- **Test.** `tests/tree/test_challengers.py`: `test_narrowed_codes_give_the_same_bits_on_every_cpu`.
- **Cost.** One more encoding of 128 numbers a row, at those dimensions only.
