# A report did not name its annotations

- **Found by** a tester (a model).
- **Showed** as two reports with the same request, snapshot and digest, and no pick in common. The labels in an annotation had been corrected between them.
- **Cause.** The page never showed the result's `reads`.
- **Fix.** The request section names each snapshot that the job read besides its own, with its digest.
- **Test.** `tests/client/test_what_results_record.py`, `test_a_report_names_its_annotations`.
- **Cost.** None.
