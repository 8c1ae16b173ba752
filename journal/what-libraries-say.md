# Reading what a table's library says

Testers found 23 faults in the readers of Lance, Delta, Iceberg and Arrow's data sets. In most, medoid had filled in something that the library had
not said: that a key is a URL, that an ID is unique, that a file never changes, or that no time equals no time. Each has its file in `bugs/`. Three
choices were shared.

## A file that is added again

A table's piece was known by its name and size. It also needs to be known by when it was added.

| Option | Why not, or why |
|---|---|
| Put that into each piece's mark | Every table that 0.7.0 followed would be read whole once, which undoes corrections. Old and new clients would do so to each other for as long as both ran. |
| Do so only for names that are not random | A guess from a name. It remains for Lance alone, which keeps no such time, and only to save a request for each file. |
| One digest beside the marks, in the table's record | Chosen. No mark changes, and 0.7.0 drops the field. |

A record of 0.7.0 is trusted once. Opening the recorded version would close that gap where the history still has it, and was not built.

We compared the marks that 0.7.0 and this code make for seven inputs: each kind by its path, two objects and two data sets. All were equal, with a data
set's taken in the old way, by which they are adopted.

## A data set's files

They were pieces with no file behind them. Now each has the `File` that its path would give, whichever filesystem Arrow uses. So the check for changes,
the version, the guard against a table's loose files and the judging of outages are those of plain files, and not second copies.

## Which failures may pass

Lance and Arrow give a store's failures only as text. The rule was to pass on one word, "retries". It is now to pass on any store's error that is not a
refusal. Our first version kept that word too, and then botocore's "reached max retries" made a 403 pass. A test of refusals showed it.

## Wrong guesses

- Escaping a key seemed not to work for Lance, and delta-rs seemed unable to open a table with a space in its name. The test's S3 server escaped its
  listings without being asked.
- The nodes' private folder, given a branch's whole path, still could not open it.
- A file that had vanished could be treated as a dead link, but a plain folder then lost a subfolder with only a note.

## The random tables

`tests/search/reading.py` gives a table random columns and a past of eight steps, and after each compares four ways in with the library's own read. On
0.7.0 it failed at its third seed, on a tag of digits. On the new code it found that two facts of a reader were missing from the nodes' messages, in
9 of its first 23 seeds. No release had that fault. Once that was mended, 45 new seeds passed.

It has no deletion vectors, since none of the libraries here writes Delta's or Iceberg's, and no buckets. Tests by hand cover those.
