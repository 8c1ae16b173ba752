# Light rows vanished from the value beside a heavy one

- **Found by** a tester of the answers (a model).
- **Showed** as a value that was off by 4.1e-9, with one row of weight 2^33 and 20 million of 1.8e-6.
- **Cause.** A sum kept three 32-bit digits from the place of its largest term. If that term lay at the start of its place, every other term was cut at the largest one's last bit.
- **Fix.** A fourth digit. Each of 2^32 terms now loses under 2^-84 of the largest. The same job is off by 2e-16.
- **Test.** `tests/kernels/test_exact.py`, `test_light_terms_count_beside_a_heavy_one`.
- **Cost.** A partition's scores take 48 bytes for each pick, from 40. A value may differ in its last bit, so this is algorithm 8.
