# Work that is kept as a patch

After 0.5.0 we made a set of changes that CI refused, for a [fault in a test's checker](bugs/checker-refuses-right-refusal.md). It mixed fixes of bugs with speed work, and the next
release was to fix bugs only. So its fixes were taken one by one, with their tests, and the rest was shelved.

`experiments/shelved-work.patch` has all of its code and tests, and applies to commit a1bbc0b. We kept it whole, with the fixes in it, because only the whole was ever tested.

| What it changes | What that gained | Entry |
|---|---|---|
| An import's epochs overlap | 195 s became 155, against stand-ins for 992 nodes | [import-passes.md](import-passes.md) |
| Seals begin sooner in a client's import | 144 to 157 MB/s became 194 to 274 | [clients-at-full-rate.md](clients-at-full-rate.md) |
| Two large tasks share a machine of 8 GB | four leaves took 7.9 to 9.1 s for 10.7 | [feeding-the-cores.md](feeding-the-cores.md) |
| Small leaves are pooled | a filtered k = 100 took 13 CPU s for 65 | [pools.md](pools.md) |
| Scoring bundles small partitions | 30 CPU s for 83, at 10,000 partitions | [small-partitions.md](small-partitions.md) |
| The root's check starts from the edges | 0.84 CPU s for 2.55, at 768 dimensions | [needless-work.md](needless-work.md) |
| A large snapshot returns before its frame | 0.2 s for 1.7, which its first job then waits | [fresh-frames.md](fresh-frames.md#not-waiting-after-all) |

[The run of 2B x 768](long-rows.md) and [the comparison with 0.4.0](quality-against-0.4.0.md) were made with that code.

`experiments/shorter-manual.patch.xz` has [the rewritten manual](a-shorter-manual.md), which describes that code, so it was shelved too. The stale passages that it lists are corrected in today's pages.
