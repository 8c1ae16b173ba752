# Another name of the protocol led into the recovery location

- **Found by** a model testing the ways out of a location, by reading the code.
- **Showed** where the recovery location is `s3://bucket/recovery` and a team is allowed `s3a://bucket`. Paths in the recovery location then passed the check.
- **Cause.** The barred URL was compared as text. `gs` and `gcs`, and `abfs` and `az`, are synonyms too.
- **Fix.** It is barred under each name.
- **Test.** `test_the_recovery_location_is_barred_under_each_name_of_its_protocol` in `tests/transfers/test_locations.py`.
