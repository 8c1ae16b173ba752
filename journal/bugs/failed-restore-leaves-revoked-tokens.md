# A failed restore left its tokens to the next

- **Found by** a tester of the operator's tools (a model).
- **Showed.** `restore --with-tokens` failed on a full location. A restore without the option then said "Teams need new tokens", and a revoked token dropped a collection.
- **Cause.** The first attempt had added the tokens, and nothing took them back. Nor did it know of the revocation ([restore-reopens-revoked-location.md](restore-reopens-revoked-location.md)).
- **Fix.** Each attempt puts every token of the backup into the state that it wants: revoked, there, or gone. That comes only once the lost catalog is fenced, and the roll is known to be the last.
- **Test.** `test_a_restore_without_tokens_takes_back_those_of_a_failed_attempt`, in `tests/data/test_restore_rights.py`.
- **Cost.** One commit for each token, also without the option.
