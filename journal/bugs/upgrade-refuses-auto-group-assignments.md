# Open: 0.4.0 refuses the assignments of a job with `auto` and groups

- **Found by** a tester (a model).
- **Showed** during a rolling upgrade from 0.4.0, as "the rbf objective needs a gamma above 0" for `jobs result --assignments` or `--columns`, whenever a coordinator of 0.4.0 was asked.
- **Cause.** The stored result says `auto` in place of the groups' numbers, so that 0.4.0 can decode it, and 0.4.0 scores with that request.
- **Fix.** None was tried. Release 0.4.0 cannot score with a number for each group, and storing one number would make it answer wrongly. What is left is to refuse such jobs beside 0.4.0, or to have the client ask another coordinator. An upgraded coordinator answers rightly.
- **Test.** None yet.
- **Cost.** None.
