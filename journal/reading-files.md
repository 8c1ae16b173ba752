# Reading users' files

An import needs its schema and row count before the first batch: the count sets the partitions, and the ID type cannot
change later. It must also cut the same batches when run again, so that it can resume.

## Survey, then read

Parquet and array files state their shape in a header. CSV and JSON do not, and there were two choices.

- Infer from the first block, as Arrow's readers do. One pass, but the ID `007` in row 400,000 would become 7 or stop the
  import halfway.
- Read everything twice. At 2,000,000 rows the first pass takes 6.0 of 16.6 s for wide CSV, 2.8 of 13.3 s for one-cell
  CSV, and 11.3 of 27.4 s for JSON Lines.

The second was chosen: those who need speed have Parquet or `.npy`, which read 25 to 90 times as many rows a second as
JSON. Arrow parses CSV, with every cell as text. JSON goes through msgspec a line at a time, since a bad line must be one
bad row and an integer past 64 bits must stay exact. Python's writer emits `NaN`, which msgspec rejects; such a line is
parsed again by the standard library, so that the error can name the row's ID.

Batches are cut to an exact number of rows, so their borders do not depend on row groups or on Arrow's block sizes. From
100,000 to 2,000,000 rows the peak memory of the process rose by 34 to 47 MiB for binary formats and JSON, and by 129 to
191 MiB for CSV.

## What varied files and tests found

The samples were saved again in about 150 ways: other separators, line ends, number and date spellings, title rows.

| found | now |
|---|---|
| Dates such as `31/01/2024` stay text, and `day >= '2024-01-15'` then compared them as text and passed wrong rows | The filter refuses, naming the value. Guessing day or month first would be worse. |
| With a title line of empty cells, an unnamed column was taken as the vector and the real header as a bad row | Unnamed columns are never the vector, and the error says that the first line must be the header. |
| `(1.5)`, an accountant's negative, looked like a one-cell vector | Round brackets need a comma. |
| Dropping a header's repeats also dropped the ID `id` from a one-column list of IDs | Repeats are dropped only in files of vectors. |
| pandas' unnamed index became an attribute | It is left out. |

Two more came from reading the code against those cases. "Semicolons mean decimal commas" would read `1.250` or `1,250`
a thousand times too small in one locale or the other; now a cell such as `0,25` must show the decimal mark, and the
ambiguous form stays text. And IDs that a spreadsheet has rounded to `1.23457E+18` would silently replace each other, so
they are refused.

A later pass over six samples, in 281 ways, found four more:

| found | now |
|---|---|
| With semicolons, `1.200` became 1.2 when the only cells with a decimal comma were like `1.000,50` | Those show the decimal mark too, and `1.200` stays text |
| `1,200` and `10/01/2024` made a column text without a word | A note names the cell |
| Excel's `sep=,` was taken as the header of a file with two columns | It is always skipped |
| A row of totals became a point, with only a note | Among numbered rows it is refused. Among words, `total` may have a vector of its own |

## Pairing shards

Pairing by sorted order is the usual way and fails silently: `img_emb_10` sorts before `img_emb_2`, and shards have equal
row counts. Files pair by name, else by shard number, and any file without a partner is refused. The one exception is
spare metadata when the user picked vector files by name.

## Rules in place of guesses

A trial with files as other programs save them found a dozen that gave a wrong answer and no message ([faults-found.md](faults-found.md)).
Each came from a fallback: the next best column, the files that were left, the first line as a header.

**One account.** The reader logs what it took and what it left, so `import`, `select --from` and Python cannot differ. Returning notes
with each result was the alternative; but `medoid.select` has nowhere to put them, and an import of hours would say them last.

**A file is read, named or refused.** Naming every unknown file would never block anyone, but a note does not bring back lost rows.
Refusing every one would refuse each folder with a README. So a list says what cannot hold rows, and the rest is refused. Only formats with a
signature are read without an ending, and not under `.tmp` or `.bak`, where they are stale copies.

**Tables with a log are refused.** Replaying Delta's JSON log takes a few lines, but checkpoints, deletion vectors and column mapping would each
bring the silent fault back, and Iceberg and Hudi have their own.

**One choice of column for all formats.** There were four, and they disagreed. Now each reader offers a sample, and one function ranks the
columns. Names count only against a choice: they can cause a refusal, or rule out token IDs.

- Refusing all integer vectors was the simpler rule, but int8 embeddings and JSON's `[1, 0]` are ordinary.
- A wrong guess: ranking numbered columns above integer lists made `score1, score2` the vector of a table with int8 embeddings. They tie now.
- pandas' index is not taken as the ID. It restarts in each file and after `concat`, so taking it would replace rows.

**Headerless CSV.** A first line that holds a vector is a row. Saving five samples again in about 270 ways found two faults in the first version of this
rule: one `#N/A` in the very first cell made that column names, and lost a dimension; and under a title line the vectors were found in an unnamed column,
with the header as a bad row that `--on-bad-row skip` would pass.

## Credentials

Hiding the query makes two things ambiguous. Files behind `get?file=1` and `get?file=2` may have one size and no date, and resuming one as the other
would lose rows; so the fingerprint of such a URL includes the file's first 64 KiB, which also lets a newly signed URL resume. And a finished import
no longer abandons an earlier one with the same description if a query is hidden in it.

Hiding only known parameters (`sig`, `X-Amz-Signature`) would keep messages more exact, but the list is never complete.

## Why not Arrow's datasets

`pyarrow.dataset` finds files and Hive's columns, but it passes over what it ignores without naming it, takes one format and the first file's schema
for all, and knows nothing of arrays with metadata beside them. Arrow does parse all Parquet, Arrow and CSV, including the sample of a CSV file,
for which Python's `csv` had a limit of 128 KiB a cell.

Tried on the 64 inputs that `test_as_saved.py` must read, with each of its formats in turn, a dataset had the right number of rows for 25, a wrong one for 17,
and failed on 22. It read 33 of the 54 that must be refused. Arrow's own types for CSV make `007` and `7` one ID, and so two hashes past 2^63.

Of 70 further inputs, most of them written by pandas, polars, DuckDB, `datasets`, `deltalake` and PyTorch, none gave wrong vectors, but one missing
shard went unreported, and 15 were refused needlessly or without their cause. The commonest were mended: `np.float32(0.5)` in cells, `ids.npy` beside the
vectors, a file for each point. Still refused: structured arrays, GloVe's text, archives, and JSON objects from IDs to objects.

A second batch of 43 aimed at silent faults, and 18 got through with at most a note. Eleven are refused now: layers or epochs taken as shards, a file beside
its compressed copy, shards as `.txt`, boxes or token IDs under another name, a mask given as a list of IDs. Four get a note: rows or IDs in a hidden folder,
bfloat16 saved as uint16, and an ID column inside an `.npy` array. Three showed only in the line that says what was read, which nobody checks:

- Logits. A model's output often has them beside a vector for each token, and they were taken. They must now be named.
- A transposed array. Past 4,096 points, or beside any IDs or metadata, it was always refused. Columns of length 1 give away most of the rest, and a shape such
  as 768 by 2,003 gets a note. Refusing by shape alone would refuse 64 vectors of 300.
- A last dimension under another name is an attribute, as its header says. Nothing tells it from a score.

The readers grew from 1,660 lines to 2,700, more than was hoped. Arrow's formats and Hive's columns took under 100 of those. Most went to the shapes of JSON,
headerless CSV, the rules for folders, and messages. A search for twins found only the rule for an ID's type, in four copies, and the note on text among numbers,
in two: some 30 lines. To shrink further, kinds of input would have to go.

Damaging each of these inputs at random found that Arrow aborts the process, with no exception, when asked for the statistics of a Parquet column whose footer is
damaged. They were used to tell empty columns; the values are now read instead, and only when shards disagree on a type.
