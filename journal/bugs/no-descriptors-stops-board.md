# Seconds without file descriptors ended a node's sharing of the box

- **Found by** a model testing guards (`no-descriptors-stops-board`).
- **Showed** as nodes that passed `--memory` and sat idle, with no process dead.
- **Cause.** The board's beat opened `/proc/self/statm` each time, and died of EMFILE. `running` never looked at its tasks.
- **Fix.** The file stays open. A task under `running` that fails ends the block with its error, and so ends a node or coordinator. `every` outlives work that was cancelled under it.
- **Test.** `tests/net/test_background.py`.
- **Cost.** An unforeseen error in the background now restarts the process; in a local cluster that takes an `up`.
