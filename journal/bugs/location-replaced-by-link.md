# A link in a location's place led the nodes anywhere

- **Found by** a tester (a model).
- **Showed.** A team replaced its folder for exports by a link to another team's folder. The nodes read and wrote there.
- **Cause.** A node resolved the locations themselves at each use, so wherever one led was inside it.
- **Fix.** When a folder is first allowed, one node of each machine resolves it, and the record keeps those real paths. A node then accepts only them and the path as it was written.
  Allowing it again keeps them, or a nightly script that grants all locations would adopt the link. Folders that 0.5.0 allowed, or that were allowed while no node ran, are resolved within seconds of the upgrade's end, or at their first use.
- **Test.** `test_a_link_in_a_locations_place_leads_nowhere`, in `tests/transfers/test_lost_rights.py`.
- **Cost.** `locations allow` makes a call to each machine, and waits up to 10 s for one whose mount hangs. An admin who moves a link must revoke the location and allow it again.
  A link that was put in place under 0.5.0 cannot be told from the admin's own.

## Not chosen

- **Following no link in a location's path.** `/data` is very often a link to a mount.
- **Resolving on the coordinator.** It need not mount the folder at all.
- **Asking one node.** The machine that serves a share often has it at another real path than the others.
