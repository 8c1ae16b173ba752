# A shorter manual

*The draft that the first sections describe was [shelved](shelved-work.md). The manual of 0.7.0 was written anew on the same plan, as the last sections say.*

By 0.5.0 the manual had 49,500 words in one flat folder, and the README 1,669. Each fix had added its case to a page, and each attempt to stay short had squeezed
the sentences instead of dropping the cases. One known issue read: "While it is kept, the purge of a newer collection exits 3 if it has any dropped one."
Ten pages carried timings, nearly all of them from 0.3.0 or earlier, and the glossary had over 70 entries.

## Options

| Option | Outcome |
|---|---|
| Trim each page | This is how the nouns fell out. Not tried again |
| Generate the reference from `--help` and `/openapi.json` | Users have both already, and neither says how options combine. They served as the checklist instead |
| Write each page anew, for one reader and one task | Chosen. About 30,000 words, in a guide, a reference and internals |

## Where the rest went

- Older timings and quality figures are in two entries of the journal, which that patch adds.
- The thresholds of the search, the scheduler, compaction and the readers' guesses are constants in the code, and their reasons are in this journal's entries.
  The manual keeps the rule, and a number only where a user or an operator can run into it.
- The cases that only an earlier release's data can cause are in one table of the page on upgrading.
- The long pages are whole in the commit "Sort the manual into a guide, a reference and internals".

These measurements of 0.5.0 had no other home.

`python -m bench.placement` runs this code for 800 machines of 8 nodes, and 10,000 partitions:

| Machines down at once | 8 | 16 | 40 | 80 | a rack of 40 |
|---|---|---|---|---|---|
| Chance that some file is out of reach | 0.05% | 0.5% | 9% | 54% | 0 |

With a 1-NN classifier, `python -m bench.long_tail --keep 1 10 30 50` gives `downsample` 51.8, 59.9, 62.2 and 62.7% accuracy, a random subset 43.7, 55.2, 60.2 and 62.2%, and all rows 64.2%.

`tests/operations/test_etcd_members.py` has been run on etcd 3.4.7, 3.4.9, 3.4.13 to 3.4.16, 3.4.23, 3.5.16 and 3.5.30. The flags for 3.6 and 3.7 follow etcd's documents and source.

## What was stale

- The table of HTTP routes lacked those of known files, and the table of records had none for jobs, tokens or nodes.
- The node's systemd unit may write only to its own folder. No page said that an export to a shared folder needs `ReadWritePaths`.

## The operators' and designers' pages of 0.7.0

Fourteen pages with 32,400 words became eleven with 15,000. The folder stayed flat, since subfolders would have broken every saved link for no reader's gain.

The cases that the pages dropped are still true. So each went, unchanged, to a section "The finer rules, as of 0.7.0" in this journal's entry on its subject.
The check of each promise and the kinds of fault are in [fault-tests.md](fault-tests.md).

The table of faults had four columns, and two of them said "right" and "kept" in ten of fourteen rows. It is now two tables: the faults under which
both always hold, and the four larger ones. That made room for whole sentences, and shows at a glance where the promise has conditions.

The procedures were run on a local cluster of real processes: tokens, shares, a drain, backups, a restore, a dead machine with an etcd member,
and four lost disks with `accept-loss`. That, and reading the code, corrected four statements:

| The draft or the old page said | What is so |
|---|---|
| A dead machine needs no action | A dead coordinator is never forgotten by itself. On one box, `status` also lists a dead etcd spare or compute-only node until the next `medoid up` |
| Run `status --wait` after each machine of an upgrade, and add the recovery location as you go | `status` is then unhealthy until the last coordinator has the location, so that wait would time out. The page now adds the location first |
| An unfinished upgrade refuses imports, `--save-as` and restores | It also refuses refreshes, outside sets, `team set`, tokens that expire and compute-only nodes |
| A new reader goes into `_READERS` | That table no longer exists. `open_reader` chooses |
