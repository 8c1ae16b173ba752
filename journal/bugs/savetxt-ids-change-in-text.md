# Text IDs such as `1.000000000000000000e+00` changed in a `.txt` file

- **Found by** a tester of the clients (a model).
- **Showed** as other IDs when medoid read its own output back.
- **Cause.** Lines in the spelling of `numpy.savetxt` are read as the numbers that users mean by them.
- **Fix.** Such IDs are refused for `.txt`, as those with a line end are. The other formats keep them.
- **Test.** `test_texts_that_would_be_read_back_as_numbers_are_not_saved_as_lines`.
- **Cost.** None.
