# `auto` cut through loose piles

- **Found by** a model going through the known bugs (`auto-misses-topics-beside-loose-piles`).
- **Showed** as two picks for each pile and none for small topics, with no warning.
- **Cause.** A gap counted only if the pile's furthest row lay within a cosine of 0.9. `crowded` compared half of the picks with the other half, and
  so missed pairs.
- **Fix.** The pile's median must lie within 0.9. `crowded` takes each pick's nearest other pick, and a ratio of 8 in place of 32.
- **Test.** `tests/client/test_auto_measures.py`.
- **Cost.** None measured.
- **Tried.** The same rules with groups: small groups then passed for rows beyond a gap, and for crowding. So there the gap must be all but empty,
  and the ratio stays 32.
- **Left.** Rows whose median cosine to a pick in their pile is under 0.9 are a topic to `auto`, not copies.
