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

All of these have since been taken into the product, as their entries say. The patch stays for these parts, which nobody has measured again:

| Left in it | What it gained then | Why it was left |
|---|---|---|
| Scoring's last tasks are cut in parts | 75 to 80 s became 72 to 74, in a model of 496 machines | The last tenth of the machines took under 3 s on 50 real ones |
| Leaves start beside their trial | one leaf's time | It needs a second path through the bundler |
| Reading a waiting task's rows ahead, and stages that read in opposite orders | 0.13 s of waiting for each partition | The real machines waited for their disks 1% of the time |
| Faster CSV, the check for repeated IDs, and a command's start | 9.4 s became 5.7, and 0.75 CPU s became 0.60 ([clients-at-full-rate.md](clients-at-full-rate.md)) | The readers have changed since |
| Large batches go to any triple of a small cluster; evener triples under racks; a large import's oldest segments are left out of merges | not timed apart | |

[The run of 2B x 768](long-rows.md) and [the comparison with 0.4.0](quality-against-0.4.0.md) were made with that code.

[A rewritten manual](a-shorter-manual.md) described that code, so it was shelved too. The manual of 0.7.0 has since replaced it.
