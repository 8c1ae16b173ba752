# A returning coordinator answered reads from a replaced catalog, and a new secret made the nodes forget

- **Found by** a model reading the fixes of `lost-members-revive-old-catalog` and `moved-disk-stops-live-catalog`.
- **Cause.** Only writes waited until the nodes had been asked, and a round that began before a pause counted as fresh after it. A node kept its successions under the secret alone,
  so after new credentials it served the replaced catalog until the heir's coordinators had told it again.
- **Fix.** Every request waits but `status`, metrics, pings and the API's description, and a round is dated by its start. A node keeps its records under its list of coordinators too, and either sign will do.
- **Also** `new-secret-revives-restored-catalog`, by a model testing the operator's tools: a restore after new credentials did not learn of the heir before it, and both ran for good.
  Rolls and backups now name their catalog's founding, so a restore bars it even if the nodes have forgotten.
  Likewise `new-secret-lets-abandoner-delete`: a catalog now spares a name that it abandoned if a node knows of a restore that it never met.
- **Tests.** `tests/data/test_generations.py`; `tests/node/test_generations.py`.
- **Cost.** While fewer than two machines answer, a coordinator's first reads wait up to 10 s, as its writes did.
- **Since then** [generations](../generations.md) have replaced the successions, and keep this fix. A catalog that cannot confirm its generation takes no change.
