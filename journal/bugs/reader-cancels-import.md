# A read token could cancel its team's import

- **Found by** a model testing transfers with each role.
- **Showed** as a cancelled import. One that has begun is then unfinished, and fresh snapshots of its collection are refused.
- **Cause.** Imports and exports share the route that cancels them, and an export needs only `read`.
- **Fix.** Cancelling an import needs `write`.
- **Test.** `test_a_read_token_cannot_stop_its_teams_import` in `tests/transfers/test_locations.py`.
