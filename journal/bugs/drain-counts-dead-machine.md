# A drain counted a dead machine as staying

- **Found by** a tester of storage (a model).
- **How it showed.** Of four machines one was dead, and another was drained. The drain never ended and named no cause, and new writes got two copies.
- **Cause.** The drain counted every member that was not draining.
- **Fix.** It calls the roll, and is refused if the nodes that answer could then give a file fewer copies than before, by the same count as `status` uses. Draining a dead machine takes nothing away, and is let through.
- **A wrong first idea** was to leave out only the nodes that the steward has given up. That misses a machine's first 60 s.
- **The same in the other order.** A machine can die after the drain has begun. A draining node then takes a new file's third copy as the last resort, `status` asks for a person, and the command names the nodes that do not answer.
- **Test.** `test_a_drain_counts_only_living_machines_and_costs_no_write_a_copy`.
- **Cost.** One roll call for each drain.
