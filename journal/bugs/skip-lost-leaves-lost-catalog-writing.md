# After `--skip-lost` or `abandon`, a lost catalog acknowledged writes

- **Found by** the author of the generations (a model), and listed as a known issue.
- **Showed** if the lost catalog ran on with no recovery location, beside enough machines that the restore had not told.
- **Cause.** `--skip-lost` granted two things: to give up lost files, and to go on without those machines. With no location one absent disk calls for the first, so the second came unasked. `abandon` never looked.
  And of an even number of machines, half could vouch for a catalog while the other half restored it.
- **Fix.** Both commands are now refused while the untold machines could vouch. `--stopped` is the operator's word that the lost catalog will never run again.
- **Test.** `test_a_catalog_that_could_run_on_is_given_up_only_once_it_is_stopped` and `test_no_two_halves_of_the_machines_can_both_have_the_catalog`.
- **Tried and undone.** A majority at every size. Of 800 machines, each coordinator then called 601 a second in place of 76, which `test_of_many_machines_few_are_asked_to_vouch_unless_those_fail` rightly refused.
  The refusal is as safe with a small quorum, and only comes sooner. A majority of 5 to 15 machines was [undone too](half-of-the-machines-took-no-change.md).
- **Cost.** A script that restores with most machines away needs one more option.
- **Cannot be fixed.** If `--stopped` is false, the lost catalog sees just what it would see in an outage of the other machines, through which it must go on. The expected failure in tests/data/test_generations.py stays.
  Nor can `abandon` know the machines of a catalog that [left no roll](abandoned-catalog-left-no-roll.md).
