# A new client could not import through a coordinator of 0.6.0

- **Found by** `test_a_machine_at_a_time` of `make release-checks`, in both orders.
- **Showed** as "unknown field `table` - at `$.plan`". New coordinators take no import until the upgrade is finished, so that client could not import at all.
- **Cause.** An import's plan gained `table`, which was sent also when it was null, and 0.6.0 refuses unknown fields.
- **Fix.** A plan leaves out its defaults. All of `api/` was compared with 0.6.0's: the only other such field is `expires` of `CreateToken`, a struct that no client encodes.
- **Test.** `tests/transfers/test_importing.py`, since CI does not run the release checks.
