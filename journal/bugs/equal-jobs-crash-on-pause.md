# One of two equal jobs crashed when a machine paused

- **Found by** a tester of jobs on many machines (a model).
- **Showed** as "internal error: KeyError('leaf.1#...')" on 49 machines, when the same `select` ran twice at once and one machine paused.
- **Cause.** Equal jobs share a node's attempt at a task, and shared its failure too. That names the hops of the driver which asked first, and the other driver has hops of its own. A driver that adopts a paused one's job could meet the same.
- **Fix.** Only a success is shared. After another caller's attempt has failed in any way, a caller makes its own, with its own holders and files.
- **Considered.** Having the driver pass over places that it does not know. It would still blame holders that it never named, for the stages that both drivers have.
- **Test.** `test_each_caller_of_a_shared_task_hears_only_of_its_own_inputs` in `tests/node/test_abandoned.py`.
- **Cost.** Equal jobs wait for a silent holder in turn, and a task that is refused runs once for each of them.
