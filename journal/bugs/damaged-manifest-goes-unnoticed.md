# Damage in the recovery location was found only by the restore

- **Found by** a model that followed the journal's leads.
- **Showed** as a healthy cluster 70 s after one byte of the manifest had changed, and then a refused restore.
- **Cause.** A listed name counted as a sound file. Nothing read the location back.
- **Fix.** The steward reads the roll back every 10 s, and each `status` does too. The copies and the latest automatic backup are read every 30 s, or at 100 KB/s if they are large. A damaged roll or copy is written anew, and a damaged backup makes the next one due.
- **Test.** tests/data/test_recovery_scrub.py.
- **Cost.** About four more calls to the location every 10 s, and two for each `status`.
