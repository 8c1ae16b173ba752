# Beside many given points, the picks were near copies of them

- **Found by** a tester of the answers (a model).
- **Showed** as 183 of 200 picks with a cosine of 0.85 to one of 50,000 given points. They added 0.275 of what greedy's add.
- **Cause.** Each row's nearest given point came from a search through cells, which missed a few in a hundred. Those rows seemed unserved, so greedy picked just them, and every judge had the same wrong losses.
- **Fix.** The exact pass of the scoring finds each row's nearest given point. The search, its sketches and its budget are gone.
- **Test.** `tests/tree/test_short_cuts.py`, with `copies` on each route.
- **Cost.** The picking now compares as many pairs of a row and a given point as the scoring does, where it compared an eighth. On ordinary data with 100,000 given points, the picks add 9% more.
  See [short-cuts.md](../short-cuts.md).
