# Checking the rule of imports

[staged-imports.md](staged-imports.md) has the design. Its checks were written from the rule alone, by someone who wrote none of its code, and mostly before that code.

## The problem

The fault checker took each file of an import for a write of its own, which might land at any time while the command ran. So it passed a snapshot with half an import,
and a resumed import that wrote over a later insert. Its loader replaced only rows that had already arrived, which is the case that 0.6.0 got right.

## The model

An import is one write with two moments. It has its place in the order from some moment between its start and `begun`, when its user first saw it under way.
It shows from some moment between `resumed` and its end. An abandoned import is no write at all, so any row of it is a row that nobody wrote.

| Option | Outcome |
|---|---|
| One write with one moment, like an insert | It would pass an order by commit, which is what the rule forbids |
| Take the turn from the import's ID | The checker would trust the number that it is meant to check, and inserts show none |
| Two moments, both from the user's clock | Chosen. It needed a second array of times in `check_rows.py`, and no new search |

The check is itself held against trying every order of two writes, a turn, a commit and a snapshot. That found a gap at once: a snapshot that shows a resumed import
was taken after the resumption, and so must hold every write that was acknowledged by then, even if it was asked for earlier. With that, 6,000 cases agree.

## Does it notice?

| Violation | What the checks said |
|---|---|
| The code of 0.6.0, with the loader alone and no fault | 6 violations in four lives: rows of an unfinished import, and rows that a resumed one had made stale |
| The same code, with `--rivals` and two kills | 35 violations of the order, and 3 jobs that were refused |
| Six wrong histories, each with one kind of breach | each is named (`test_check_rows.py`) |
| Merges drop the tombstones that an import needs; deletes of absent IDs leave none; a commit writes no patch | each fails `test_stages.py` |

The seeds, limits and timing of the fault tests are as they were. Three users chose their rows from a partial snapshot, which is now always empty.
They take as many from the stopped import's files instead, whether those have been sent or not. A test of a killed import changes a row of every file, not only of those that had landed.

## What the review found

Both bugs were in `--replace`, whose deletes are worked out from the claims and so are the one part of an import that depends on other imports.
In each, the tail of a slow import's longer file stayed beside a later import's shorter file. `test_a_slow_importer_adds_no_row_past_the_end_of_a_later_file` has both.

- With no recorded count of rows, the later import searched a snapshot, which lacks the earlier one's staged rows.
- A later import of content that was already claimed wrote no claim, so an earlier one that was still examining its files was not refused.

Such an import is now refused, when it begins or at its commit. The order of rows itself held in every history that we ran.

## Tests that changed

Tests whose scene still exists were kept, with the values that the rule gives. These went, or now state something else:

| Test | Why | In its place |
|---|---|---|
| A second transfer waits for the first; one that begins again stays before a later one | No import waits for another of other files | The second ends while the first is held, and the first gives way (`test_overlapping_runs.py`) |
| A stopped import keeps its turn only if it has written | It always keeps it | The same test, with one value for both cases |
| A run follows its rerun that had to begin again | Nothing begins again | `test_a_run_ends_with_its_rerun` |
| A copy of a stopped import's file loses to that import's corrections (four tests) | Excerpts are gone, and the later import wins | The same scenes, with the later import's values |
| The nodes, or a client, close an earlier run on mended files | No import closes another | The earlier run leaves no row and holds off no snapshot |
| Clients of 0.5.0: their corrections, their bars, and a resumption without a plan | Nothing is kept for those clients | Imports over HTTP with no plan are staged and barred (`test_stages.py`) |
| A file is read again after a stopped or abandoned import (three tests) | Such an import changed nothing | The files stay known, and the rows are right |
| A withdrawn correction is taken back (expected to fail) | `--skip-known` takes nothing back | It stays until a full import |
| An importer may write no more once another has taken its IDs | It gives way instead | All its rows are counted as giving way |
| An abandoned import keeps its rows; a partial snapshot shows them; a job is refused beside them | By design | No row or attribute shows, and jobs run |
| A removed bad file's rows hold off snapshots | It leaves no rows | The snapshot has only the sound file's |
| An import resumes with its parts after a restore; one in a backup with no receipts is refused | No backup has a stage | It keeps its turn and bars, and sends all parts. One of an earlier release is abandoned and named |
| `--with` refuses half-saved verdicts | There are none | A job joins no entry of an unfinished import, and a revoked job leaves no annotation |
| A tar that 0.5.0 marked with made-up times is told by its rows | Readers do not guess | It is refused, and both ways on are tested |

Five tests that were expected to fail are plain ones now: a slow client stays the earlier, no import closes a client's, a stopped import spoils no known correction,
an annotation's import writes no purged `representative`, and a tar's deleted rows stay deleted.

New are `tests/transfers/test_turns.py` (seeded histories against the rule), `tests/data/test_stages.py` (merges, splits, purges, losses, restores and quotas around a commit),
and in `tests/faults` the workload `--rivals`, on real processes and on the simulator, there with up to 25 importers.

Two of the new tests were wrong at first. One looked for a staged vector on the disks, and another test's collection had drawn the same one.
`--rivals` drew at random whether an import runs through, resumes or is abandoned, while its test requires all three. On an overloaded machine a run had no violation,
but only eight imports, none of which ran through. The ways now come in turn, with the same shares.
That shifts the later draws, so a seed no longer gives the same history. The design's author checked that the test is as strict.

Those imports took up to 100 s, so we suspected that commits starve for the sealer's lock. On the simulator, beside six users who take snapshots with no rest, four commits took 0.13 to 0.21 s.
