# A shorter manual

The manual had 16,000 words at first, 49,500 by 0.5.0, and 66,000 in 36 pages at a9a5a6c2. Each fix had added its case to a page, and each attempt to stay short had squeezed
the sentences instead of dropping the cases. One known issue read: "While it is kept, the purge of a newer collection exits 3 if it has any dropped one."
Ten pages carried timings, nearly all of them from 0.3.0 or earlier, and the glossary had over 70 entries.

## Options

| Option | Outcome |
|---|---|
| Trim each page | This is how the nouns fell out. Not tried again |
| Generate the reference from `--help` and `/openapi.json` | Users have both already, and neither says how options combine. They served as the checklist instead |
| Write each page anew while the code still changes | Done once after 0.5.0: about 30,000 words, in folders for a guide, a reference and internals. It described code that was then [shelved](shelved-work.md), and so was shelved too. Its text is `experiments/shorter-manual.patch.xz` at a9a5a6c2, with two entries of older figures |
| Write each page anew after the last feature, for one reader and one task | Chosen, for 0.7.0. The folder stays flat, so that most links keep working |

## What was done

The users' pages went from 28,900 words to about 14,000 (`wc -w`).

| Page | Replaces | Words before | After |
|---|---|---|---|
| README |  | 769 | 400 |
| tutorial |  | 1,085 | 1,000 |
| concepts | glossary | 1,491 | 800 |
| import | import, tables, transfers | 3,724 | 1,500 |
| files | formats | 3,662 | 1,300 |
| selecting | objectives, filters, curating, refresh, downsample, report | 7,865 | 2,500 |
| dedup | dedup, annotations | 2,868 | 1,400 |
| export |  | 749 | 500 |
| purge |  | 1,872 | 800 |
| cli |  | 2,554 | 2,000 |
| python |  | 891 | 600 |
| http |  | 1,366 | 900 |

Three kinds of text made most of the difference:

- **How a job runs.** The pages for users had tables of stages and rounds. [algorithm.md](../docs/algorithm.md) now has a few sentences for each, and this journal the rest.
- **The readers' thresholds.** The page on input files listed every rule by which a file is refused, such as the twelve widths that make an array look transposed.
  A user meets one of those rules at a time, in a message that names the way on. The page now gives the kinds of refusal. The reasons are in
  [which-files.md](which-files.md), [what-files-hold.md](what-files-hold.md) and [guessing-only-to-refuse.md](guessing-only-to-refuse.md), and the full list is in `docs/formats.md` at a9a5a6c2.
- **Figures.** They now stand only in two pages. [figures-from-the-manual.md](figures-from-the-manual.md) has the old ones.

The expectation was that the limits on words would be hard to meet in whole sentences. They were not: once the cases were gone, the first draft of the users' pages was a seventh under its limit.

## What keeps it true

- The guides' examples used to name files and columns that did not exist, so only the tutorial ran in a test. They now use the tutorial's collection, and `tests/client/test_tutorial.py` runs those of the README,
  and of the pages on selecting, near copies and exports. The examples on importing and purging need other files, and were run once.
- `tests/client/test_manual.py` requires that every command and option is named. The first draft of the operators' pages lacked eleven options.

The two halves were written apart, and each was then read by a model that had not written it, which listed every sentence that it could not restate. That gave 22 remarks on the users' half, and 43 on the operators'.
Most were a word with two meanings (*list*, *fault*, *task*, *file*, *give way*), or a condition that had been folded into a noun phrase, such as "a list to exclude that must match".
Three facts of the users' half had been cut with no other home, such as what deleting a snapshot does, and went back in.

Running the examples found two faults of the draft: over HTTP a write's `request_id` goes in the query and not in the body, and an option that does not apply is not always refused, as the old page had said (`--priority` with `--from` is accepted).

## Figures of 0.5.0 with no other home

`python -m bench.placement` runs this code for 800 machines of 8 nodes, and 10,000 partitions:

| Machines down at once | 8 | 16 | 40 | 80 | a rack of 40 |
|---|---|---|---|---|---|
| Chance that some file is out of reach | 0.05% | 0.5% | 9% | 54% | 0 |

With a 1-NN classifier, `python -m bench.long_tail --keep 1 10 30 50` gives `downsample` 51.8, 59.9, 62.2 and 62.7% accuracy, a random subset 43.7, 55.2, 60.2 and 62.2%, and all rows 64.2%.

`tests/operations/test_etcd_members.py` has been run on etcd 3.4.7, 3.4.9, 3.4.13 to 3.4.16, 3.4.23, 3.5.16 and 3.5.30. The flags for 3.6 and 3.7 follow etcd's documents and source.
