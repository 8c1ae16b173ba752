# `--replace` keeps the rows that 0.5.0 made from a web file

- **Found by** a tester of the fixes to remote stores (a model).
- **Shows** as 190 rows for a file of 90.
- **Cause.** IDs are now made from the decoded name, and the earlier claim is under the encoded one.
- **Fix.** Before it plans, an import of web files asks which names have made IDs with its prefix. If only the encoded name has, the file keeps it. So the rows are not doubled without `--replace` either.
  An import of over 10,000 files claims no names, and there the file's known mark tells. Until the upgrade is finished the nodes leave a newly decoded name to the client, since a node of 0.5.0 would not decode it.
- **Set aside.** Taking both claims, and deleting the encoded IDs. Lists of IDs and annotations would then match nothing, and a command without `--replace` would have to be refused.
- **Test.** `test_a_web_file_keeps_the_escapes_in_its_ids`.
- **Cost.** One more route and request. If 0.5.0 imported one file both from a disk and from the web, both sets of rows stay.
