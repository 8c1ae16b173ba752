# A restore brought back revoked locations and tokens

- **Found by** a tester (a model). The manual admitted it.
- **Showed.** A folder was revoked after a backup, and then given other files. After a plain restore the team imported them.
- **Cause.** Only the roll tells a restore of the time since its backup, and it had purges but no rights.
- **Fix.** Each roll has the revoked tokens and what is left of the locations. A revocation takes effect in its commit, and is acknowledged once a roll has it.
  The nodes hear of it too, so an old copy of the recovery location is noticed. A restore keeps of each location only what the last roll still grants.
  It writes the revoked tokens back as revoked, with or without `--with-tokens`, so the restored catalog's rolls have them for the next restore.
- **Test.** `tests/data/test_restore_rights.py`, with and without a location, through two restores.
- **Cost.** While a backup is kept and the location is out of reach, a revocation holds but exits 3. Each change of rights writes a small file to every machine.
  A restore that misses the last roll, with `--skip-lost`, can miss a revocation as it can a purge. A roll by 0.5.0 has no rights, and its restore is as before.

## Wrong turns

- **Listing revocations** was the first plan. It misses those that 0.5.0 made after a backup which is still kept, and needs a rule for a location that is allowed again. Listing what is left needs neither.
- **Listing only the catalog's locations** breaks starting over. After the restore of an early backup, the new roll would lack the later ones, and the restore of a later backup would take them for revoked. So they are carried along in `unrestored-locations/`, where they grant nothing.
