# Long IDs from `savetxt` became text with an exponent

- **Found by** a model checking public reports of other tools' bugs (`long-ids-in-exponent-form`).
- **Showed** as picks such as `5.2345678901e+10`.
- **Cause.** Floats were cast to text, which Arrow prints so from 1e10 up.
- **Fix.** Floats that can each be only one integer become integers, also in a CSV that `savetxt` wrote. Larger ones are refused as IDs.
- **Test.** `tests/readers/test_kept.py`.
- **Cost.** None that was noticed.
