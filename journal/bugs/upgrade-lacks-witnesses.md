# In a rolling upgrade, one dead node stopped all jobs

- **Found by** a model testing the upgrade from the real 0.4.0, with no recovery location.
- **Showed** as 503 for every change but a write, with two of four nodes upgraded and one of those down. Three machines were up.
- **Cause.** A change needs the word of two machines, and only upgraded nodes were understood.
- **Fix.** A node of 0.4.0 is asked for its successions instead.
- **Not chosen.** Confirming nothing until the upgrade is finished. A catalog that is lost during an upgrade would then take changes when it came back.
- **Test.** `tests/data/test_generations.py`: `test_nodes_of_release_4_are_witnesses_too`.
