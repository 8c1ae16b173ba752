# The same content from several sources was never compared

- **Found by** a model testing jobs (`copies-across-sources`).
- **Showed** as 0.13 to 0.32 of greedy under `coverage`, with default options.
- **Cause.** How many cells and regions a row visits was set by made-up neighbours, which all lay in the row's own source.
- **Fix.** `Search.within` also compares some rows with every candidate, enough that about eight belong to hubs, and widens until most real rows of
  the best candidates meet them. A leaf seldom holds both rows of a real pair, so `Router.margin` moves trial rows to other cells within the radius,
  and counts those that cross a gap.
- **Test.** `tests/tree/test_hidden_gains.py`, `test_the_same_content_from_several_sources_is_found`.
- **Cost.** A search for hubs compares up to 2.7 / k of all pairs more, and all pairs where sources lie within the threshold of each other.
  For 400,000 x 384 in 20 sources, by region, that is 274 CPU s.
- **Tried** moving rows to any cell within the radius. Uniform noise then visited every region, and a planted test went from 20 s to over 150.
- **Left.** By region, a gap is seen only if a fifth of the trial's rows cross it.
