# SIGTERM under load could log a traceback

- **Found by** a model testing faults (`sigterm-traceback`).
- **Showed** as "Cannot change state of finished Timeout" in a coordinator's log.
- **Cause.** A cancelled line kept its finished deadline. A task that started during the shutdown registered it again, and a failed ping moved it.
- **Fix.** The deadline is cleared however the line ends.
- **Test.** `tests/net/test_background.py`.
- **Cost.** None.
