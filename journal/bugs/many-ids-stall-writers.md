# Inserts of very many narrow rows stalled each other

- **Found by** a tester of the write path (a model). It came with the checks for late writes, and was never released.
- **Showed** as 25 to 57 s for six inserts of 900,000 rows that share one busy ID. Release 0.5.0 takes 3 s.
- **Cause.** Hash tables of so many IDs took about a second each, and such a write needs longer to be checked than its turn lasted.
- **Fix.** The IDs are sorted and bisected. A turn lasts 2 s more for each 250,000 rows. The six now take 4 to 6 s.
- **Test.** `test_a_turn_leaves_time_to_check_very_many_rows` in tests/data/test_arbiter.py.
- **Cost.** A copy that was given up holds up its IDs for that much longer. Such writes are still sent twice.
