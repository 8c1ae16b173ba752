# A late update undid a later one

- **Found by** a tester of the core (a model).
- **Showed** as 20 of 20 new leaks gone, when a held request arrived.
- **Cause.** Nothing compared the request's age with the annotation's last write.
- **Fix.** The update takes its turn on arrival, as a transfer does, and a late one gets 412.
- **Test.** `tests/cluster/test_changes.py`: `test_a_late_update_undoes_nothing`.
- **Cost.** An update of a busy annotation is sent twice. See [the design](../what-has-changed.md).
