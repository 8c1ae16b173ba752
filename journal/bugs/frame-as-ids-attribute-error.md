# A pandas frame given as IDs raised AttributeError

- **Found by** a model testing the fixes to files (`frame-as-ids-attribute-error`). The new conversion of values caused it.
- **Showed** as a traceback.
- **Cause.** A frame was taken for a column.
- **Fix.** It is refused by its shape.
- **Test.** `tests/readers/test_look_alikes.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.
