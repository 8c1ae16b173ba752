# Two first imports of a Lance table brought deleted rows back

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: the slower one landed after a later version, as another table.
- **Cause.** Which table an import follows was settled only when it examined the table.
- **Fix.** A plan names the last table that it saw in its place. If the commit finds another there, it asks for the import to be run again. See [followed tables](../followed-tables.md).
- **Test.** `test_a_first_import_does_not_land_on_one_that_it_has_not_seen`.
- **Cost.** That run is refused, although a look at the table's history could have saved it.
