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
| A row of totals became a point, with only a note | A last row named so is refused. Elsewhere, `total` may be a word with a vector of its own |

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
Refusing every one would refuse each folder with a README. The first answer was a list of what cannot hold rows, and
[it failed](#rules-in-place-of-lists). Only formats with a signature are read without an ending, and not under `.tmp` or `.bak`, where they are stale copies.

**Tables with a log are refused.** Replaying Delta's JSON log takes a few lines, but checkpoints, deletion vectors and column mapping would each
bring the silent fault back, and Iceberg and Hudi have their own.

**One choice of column for all formats.** There were four, and they disagreed. Now each reader offers a sample, and one function ranks the
columns. Names count only against a choice: they can cause a refusal, or rule out token IDs.

- Refusing all integer vectors was the simpler rule, but int8 embeddings and JSON's `[1, 0]` are ordinary.
- A wrong guess: ranking numbered columns above integer lists made `score1, score2` the vector of a table with int8 embeddings. They tie now.
- pandas' unnamed index is not taken as the ID of a file's rows. It restarts in each file and after `concat`, so taking it would replace rows.

**Headerless CSV.** A first line that holds a vector is a row. Saving five samples again in about 270 ways found two faults in the first version of this
rule: one `#N/A` in the very first cell made that column names, and lost a dimension; and under a title line the vectors were found in an unnamed column,
with the header as a bad row that `--on-bad-row skip` would pass.

## Rules in place of lists

0.2.0 had a list of some 40 endings that cannot hold rows, and refused the rest, so `pca.pkl` or `model.pt` stopped a folder that 0.1.0 had read. Its
check for epochs ran on arrays only, and Python had a second, poorer choice of column. Of 168 folders in `test_rules.py` with one stray file
beside the shards, it failed on 112.

**Open every file, then compare.** A name cannot say whether `config.json` holds rows, and neither can its content alone: `[1, 3, 224, 224]` is a
fine vector. It is no vector *of this input*. So each file with a known format is opened, the length with the most numbers is the input's, and lone
vectors and short coordinates beside it are left out. The price is a sample from each metadata file: 1,000 LAION-like pairs open in 5.9 s, not 2.9.
1,000 Parquet shards take 3.7 s, not 3.2 (one run each, four busy cores).

**The burden of proof is turned round.** An unknown file is now passed over unless something speaks for it: its name fits the shards' pattern, or its text has
their vectors. A `b.h5` beside `a.parquet` is therefore only named. That is a loss against 0.2.0, taken because nothing tells it from a model's weights.

The first version passed over too much, which reading it again for lost rows showed: a shard whose column had another name than `--vector-column`,
a shard named by a UUID, and a whole folder that was given beside a good one. All are refused.

**Two lists of names remain, each for every format.** Nothing in their content tells `epoch1` and `epoch2` from two shards, or logits from embeddings.

| tried on paper, for versions | why not |
|---|---|
| Equal row counts mean the same points | Shards have equal counts, and so do samples of 10,000 from each source. Without IDs it gives a note |
| Equal IDs mean the same points | That is also an update, where the later file must win. The count of replaced rows shows it |
| Tables must be one series, as arrays must | It refuses `books.parquet` beside `web.parquet` |
| Follow Hugging Face's `state.json` | It mends one writer. Two counts in `-of-N` names show any folder that was saved twice |

The shorter lists, of what one writer leaves, were tried against general rules on paper too. Each rule lost rows or refused an ordinary folder, so they stay.

| list | rule in its place | why not |
|---|---|---|
| `cache-*` | Beside shards that count themselves, files named by a hash are left out | So is a `part-UUID.parquet` that was added later |
| `dataset_dict.json` | Two folders with counted shards are two sets | It refuses `books/` beside `web/` |
| `state.json` in a folder of IDs | Lone JSON objects are settings | `{"blocked": [...]}` would leak |
| `rank1`, `gpu0` and the like | Any number is a shard's | `b16_0.npy` and `b32_0.npy` would be joined |
| `img_emb`, `text_emb` | Any folder of arrays pairs with a `metadata` beside it | It changes the IDs of inputs that are read today |

**Copies are known by their rows.** Of about 100 more inputs, five were read twice over without a word: `a (1).parquet`, `a copy.parquet`, a link named `latest` to a file or
to a folder, and `all.parquet` beside its shards. A list of such names would never end, and equal bytes miss the last. So files without IDs that begin with the same eight distinct vectors
are refused, in every format. With IDs a copy only replaces its rows. Sixteen values of each are compared: 1,000 `.npy` files of 768 dimensions then open in a median of 1.3 s, against 0.7 s without the check and 5.2 s with whole vectors (three runs each, busy cores).

**Versions are known by their names and their points together.** `a_old.parquet` beside `a.parquet` was read as more points, and with IDs the old vectors won. The name alone would refuse `hot_dog` beside
`dog`, and equal IDs alone would refuse an update in the next shard. So a name with more words is refused unless IDs or texts show other points, and other names only if the length and the first
points are the same. Tables of equal length with unrelated names and nothing but vectors still get only a note: nothing tells `minilm` and `mpnet` from `books` and `web`.

`readers/` has 2,722 lines with this, against 2,576 at 8bbf326. Another search for twins found none, and the lists above have no general rule yet.

**Length ranks columns.** Lists of floats always beat text, so a pair of coordinates beat a printed embedding. Up to four numbers now lose to any
longer vector. A wrong guess: counting every longer column as a rival refused a vector beside word counts or one-hot labels, so counts have no length.
Sparse vectors are known by content: distinct counts, beside a list with as many entries in every row.

**A frame's index.** Taking it as the IDs makes `df.loc[ids]` right, and makes `df.iloc[ids]`, which was right, silently wrong. Row numbers do the reverse.
So an integer index that is not the row numbers is refused with both spellings. Text cannot go to `iloc`, and is taken.

**Hive's folders count anywhere in the path**, as in DuckDB. Counting only those below the given path made an attribute depend on how the files were named.

The choice of column moved to `rows/`, where Python and HTTP share it. That is why `readers/` is about 80 lines shorter; the source as a whole grew by about 450 lines,
with the importers' checks below.

Saving a wide CSV, a one-cell CSV and a JSON Lines file again in 179 ways gave no other vectors or IDs. Dates in local spellings stay text, as intended.

## An abort at exit

A refused CSV file now and then ended in SIGABRT. 460 plain runs on two busy cores did not show it. Forking after the imports, and letting the main thread keep
the GIL (`sys.setswitchinterval(1)`), gave 35 aborts in 500. The trace showed Arrow's I/O thread dropping the last reference to the reader, and with it our handler for
ragged rows. That takes the GIL; during the exit Python ends such a thread with `pthread_exit`, which unwinds through a C++ destructor.
`use_threads=False` does not stop that thread. `Result.read` had the same fault, 8 times in 500, through the bytes of a Python file.

| option | |
|---|---|
| `os._exit` in the command | Leaves Python's users with the abort |
| Python's `csv` | No threads, but an object for every cell |
| Wait until Arrow has let go of the handler (chosen) | 0 aborts in 700, and in 500 with a remote file. No time that could be measured |

`Result.read` uses no threads now: 0 in 700.

## Syntax trees on two threads

An import of `.npy` files failed once with `AST constructor recursion depth mismatch`. Python 3.11 keeps that depth for the whole interpreter, and NumPy reads a header with
`ast.literal_eval`. A lock would not have kept out the caller's own threads, so the header is rewritten as JSON. Jinja does the same for a float in a template, and the report had one.

## Importers that lose rows

| how | now |
|---|---|
| Two shares had the same path, size and time, so one's parts counted as the other's | The fingerprint has each file's first 64 KiB, and each part is named by a digest of its rows |
| A part number that came again with other rows was acknowledged and dropped | It is refused |
| A second run cut other parts, as the collection had meanwhile been made with wider vectors | The schema is in the fingerprint |
| `SystemExit` from a progress function ended one file's reading, and the import finished | It stops the import, and the rows read must add up |
| Files with one path in two archives, hosts or protocols counted as one | They differ by their file system |
| One `--id-from-path` prefix and file name made the same IDs | The catalog records a digest of each such file, in the transaction that begins the import |

- The host's name in the fingerprint would stop an import from resuming on a new machine, and containers share names. Hashing whole files would read everything twice.
  A sample alone can be fooled, so the parts' digests are the proof, and the sample only keeps honest shares apart.
- The digest of the body's bytes was there already, but depends on how Arrow lays rows out, and a false alarm would block a resumed import.
  The snapshots' checksum does not, and took 0.9 GB/s, which cost the importer 8 to 21% more CPU time. xxh3 over each column's values does 15 GB/s,
  and costs 3 to 6%. The import's median time stayed 11.7 s (three runs each of `python -m bench.importing --gigabytes 0.6 --importers 1 --nodes 3`, four busy cores).
- For `--id-from-path` the sample was no proof: once an import has finished its parts' digests are gone, and a file that differed in one value replaced the rows.
  Those files are now hashed whole, remote ones too, since a server may give no version. Four `.npy` files of 0.61 GB in all take 0.056 s from the page cache and
  0.17 to 0.27 s from the disk. Their import took a median of 3.6 s with that, and 3.9 s without, which is noise (three runs each, 3 nodes, four busy cores).
  A remote file pays a second download, which was not measured. Hashing while sending would cost none, but would refuse only after rows had been replaced.
- Putting the content into made IDs would need no record, but would change every documented ID, and double the rows of a file imported before.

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
its compressed copy, shards as `.txt`, boxes or token IDs under another name, a mask given as a list of IDs. So are an ID column inside an `.npy` array, as in CSV, and bfloat16 saved as uint16.
A wrong guess: refusing such a column in any array, which hit noise scaled by 1e8, as large floats are all integers. An array that Python passes as `vectors` now gets only a note.
Two get a note: rows or IDs in a hidden folder. Three showed only in the line that says what was read, which nobody checks:

- Logits. A model's output often has them beside a vector for each token, and they were taken. They must now be named.
- A transposed array. Past 4,096 points, or beside any IDs or metadata, it was always refused. Columns of length 1 give away most of the rest, and a shape such
  as 768 by 2,003 is refused if its rows' means vary ten times as much as its columns', and else gets a note. On four sets of real sentence and token embeddings that ratio was at most 0.03, and at least 31
  when transposed. Vectors that were centred have no column means at all, and all 80 such files cut from those sets were refused. So the rows' means must also vary
  ten times as much as chance gives: then none is, and all of 80 transposed ones still are. Refusing by shape alone would refuse 64 vectors of 300.
- A last dimension under another name is an attribute, as its header says. Nothing tells it from a score.

The readers grew from 1,660 lines to 2,700, more than was hoped. Arrow's formats and Hive's columns took under 100 of those. Most went to the shapes of JSON,
headerless CSV, the rules for folders, and messages. A search for twins found only the rule for an ID's type, in four copies, and the note on text among numbers,
in two: some 30 lines. To shrink further, kinds of input would have to go.

Damaging each of these inputs at random found that Arrow aborts the process, with no exception, when asked for the statistics of a Parquet column whose footer is
damaged. They were used to tell empty columns; the values are now read instead, and only when shards disagree on a type.
