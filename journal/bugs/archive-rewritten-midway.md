# An archive that was rewritten during its import was stored half old, half new

- **Found by** a model testing the fixes to files and imports.
- **Showed** as 23,832 old rows beside 76,168 new ones, and exit 0.
- **Cause.** The check for changes asked the archive's listing, which is read once.
- **Fix.** It also asks for the archive's own size, time and tag, as they were when it was opened.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** One more request for each check of a remote archive's member.
