# A job with a target had under half of greedy, and called that safe

- **Found by** a tester of the answers (a model).
- **Showed** as 0.43 of greedy's value, with 143 of 2,000 planted candidates, while the trace said "half of greedy is safe".
- **Cause.** No set earns more than the root of what a hub's own rows earn as picks. The job took its own picks' share for that, though a target's rows, or avoided ones, may not be picked.
  The search for hubs had three more gaps. Its trial was sized for all k hubs, in a leaf that holds a part of them. It trusted as few as three hubs to tell where the others lie.
  And a leaf that sent k picks searched unserved rows, whose many edges made it keep one row in sixteen.
- **Fix.** The job measures what k of the barred rows would add, and takes the root of the sum. A leaf's trial is sized for its own part, a second and larger trial follows if the first finds hidden hubs, and the rows are served first.
  [short-cuts.md](../short-cuts.md) has the trials.
- **Test.** `tests/tree/test_short_cuts.py`, with `target`, `target-and-given` and `avoid` on each route.
- **Cost.** A job whose picks earn 0.32 to 0.56 now searches for hubs, unless the barred rows are like the candidates. That entry has the times.
