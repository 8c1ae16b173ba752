# Given points switched off the thorough search for hubs

- **Found by** a tester of the answers (a model).
- **Showed** as picks that added 0.38 of what greedy's add, with none of 50 hubs, once the given points scored over 0.31 a row.
- **Cause.** Among served rows a hub was taken to lie in the cells and regions that its rows visit anyway. Nothing checked that, and a hub may differ from its rows in just the numbers that cells follow.
- **Fix.** Such a search now makes the trial on real pairs, and widens if it finds a candidate that would add more than an average pick. Leaves cannot make that trial for regions, so sampled rows visit all of them.
- **Test.** `tests/tree/test_short_cuts.py`, with `stars` on each route.
- **Cost.** See [short-cuts.md](../short-cuts.md).
- **Still open.** Past 2^28 visits, or 2^51 products of a sampled row's and a candidate's numbers, the mergers search as they did before.
