# A job went on calling the addresses that its nodes had left

- **Found by** a tester of jobs during changes of machines (a model).
- **Showed** as a refusal after 120 s on a healthy cluster, once a partition's three nodes had each restarted on another port.
- **Cause.** A stage copied the members when it began, and later took in only new names. It also kept a node's first box, which a reboot changes,
  its first cores and memory, and nodes that had left or ran another algorithm. Its relays had the old addresses too.
- **Fix.** One method builds all that a placement knows of the nodes, and runs again whenever the members change. That replaces the separate code for
  newcomers. Queued tasks whose node has changed are placed again. Stages that have ended follow too, since they may have to make an output again.
- **Test.** The `move`, `reboot` and `upgrade` orders of `tests/coordinator/test_changing_members.py` check each attempt's node and relays against the present members.
- **Cost.** A change of members sorts the crews again for each stage of each running job. This was not measured. A job without changes does no more than before.
- **Tried.** Updating only the address was considered, and would have left the box and the memory wrong.
