# An import is known by its files, and keeps its plan

## The problem

Seventeen bugs had three causes.

- What an import was known by depended on the cluster: on the collection's columns, on which files were known, on who read the files and on the nodes' memory.
  If any of these changed, a rerun began a new import, whose rows outrank every write and purge in between.
- Its beginning and its end were not fenced. A stalled run could begin after its rerun had ended, and a transfer could be cancelled after its import was finished.
- `--skip-known` dropped the known files before the rules about the whole input saw them.

## The decisions

**The plan.** An import's record holds a digest of its files and options, the schema in which they are read, and a bit for each file that is passed over. A run looks for that digest
among the unfinished imports before it decides anything (`readers/planning.py`). The size of parts stays at the end of the fingerprint, where 0.5.0 put it, but no longer counts in the comparison.
A client and the nodes cut parts with the same code (`readers/cutting.py`), so either resumes what the other began.

| Set aside | Why |
|---|---|
| Leave the schema out of the fingerprint, and store nothing | A CSV column of `NA` is null or text, as the collection has it. So the rows, their digests and the cuts differ too |
| Never store a column that has no values | It changes what those files give |
| One driver in place of two | A client must read what the nodes cannot reach. They share the planning, cutting and deleting instead |

An import from 0.5.0 has no plan. It resumes if its fingerprint is the same. If only its paths are, nothing tells a mended file from a changed column, so the rerun is refused until it is abandoned.

**A late beginning.** A run says which imports it saw when it was started. Each end leaves a small record under the digest of its plan, and a beginning that finds an end which it had not seen
is answered with that import. Fencing on any end of the collection, as a late copy of a request is fenced, would fail every transfer that is examined while another share ends.
The catalog's revision in place of what was seen would be simpler, but a client's threads share the last one that any coordinator told them, and an old one would swallow an import that is meant.
The records stay while a transfer from before them runs, and the last 256 stay anyway.

**A known file that corrects an earlier one.** If the earlier file is read again, there are two ways to end with a full import's rows.

| Way | Effect |
|---|---|
| Read the known file again too | Its rows that were deleted or purged since come back, against the manual |
| **Leave out the earlier file's rows that the known one has** | Chosen. Hashes of 64 bits find the files that overlap, and digests of 128 bits the rows, as 10M new IDs would collide with 2B known ones once in 1,000 runs |

**A wrong step.** The first version ended early whenever no file had a row, so an empty export made no collection. It now does so only if a file was passed over.

## What it costs

- `--skip-known` opens every file and reads every ID, as a full import does. CSV and JSON are parsed for that.
- If a new or changed file comes before a known one, the later known files' IDs are read once more for each 8M such rows, and pass one process. That is slow if both are in the billions (not measured).
- The nodes read the files of a resumed import again, to compare their digests, as a client always did.

## Left

- If a later file is changed or removed so that it no longer corrects a row, `--skip-known` keeps the correction, like any change to a known file's row. A full import takes it back. The old file's IDs are not stored, and reading every earlier file again would undo their deletes (`test_a_correction_that_is_withdrawn_is_taken_back`).
  Storing which rows of a known file were corrected would not be enough. A user who purges an ID, and then takes it out of the file of corrections, would get it back from the older file.
  A fix needs a write that takes effect only where a row is still the one that a given import wrote. [An attempt](bugs/skip-known-keeps-withdrawn-correction.md) failed, and the seeded sequences withdraw no correction.
- A command that is started after its import has ended is a new import. Nothing can tell it from one that is meant.
