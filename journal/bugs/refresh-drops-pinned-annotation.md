# A refresh dropped an annotation's named snapshot

- **Found by** a tester of the clients (a model).
- **Showed** as picks that the approved snapshot barred.
- **Cause.** It inherited only the annotation's name.
- **Fix.** The same rule as for [outside sets](refresh-avoids-outdated-rows.md).
- **Test.** `tests/cluster/test_refresh.py`: `test_a_named_snapshot_is_read_again_and_any_other_is_taken_anew`.
- **Cost.** None. See [the design](../what-has-changed.md).
