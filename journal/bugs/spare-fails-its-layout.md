# A seal failed if the spare of its layout could not be written

- **Found by** a reader of the code (a model).
- **How it showed.** With that one write refused, the seal of a large layout was refused too.
- **Cause.** The spare was treated as a part of the change, though it is only a precaution.
- **Fix.** The change goes on and drops the old spare. The steward writes the new one.
- **Test.** `test_a_seal_goes_on_without_a_spare_that_cannot_be_written`.
- **Cost.** Such a layout has no spare until then.
