# What a file holds, and lists that miss

Release 0.4.0 met each odd file with a guess of its own. Twelve scripts showed the price: one row's data in all the others, ordinary
files refused, and rows or exclusions lost with exit 0. Each section gives the rule that replaced a guess, and the others that were weighed.

## A JSON batch

"Any other value holds for all rows" copied an object from IDs to fields into every row. A purge then left the row's text in 29 others, and a file of
0.6 MB took 3.9 GB.

| option | why, or why not |
|---|---|
| Give each row its own entry of an object that is keyed by IDs | A guess again: with integer IDs, `id2label` and a map by row number look the same |
| Share nothing | Breaks the documented `"split": "test"` |
| **Share only numbers, booleans and short texts at the top** | Chosen. A text that is an ID, or is stored under one, is not shared. The rest is named as left out |

A list of another length is left out too, which removed the cases for Chroma's `included` and for `shape`. Two wrong turns:

- Leaving out every list that does not fit would have read `{"train": [...], "test": [...]}` as its first half. So vectors may be left out only where IDs say which list is meant.
- Three classes fit a last batch of three rows. A list that was left out of one batch is now left out of any other that has the same list. One that fits some
  batches and not others is refused, as a column that has lost an entry.

A list that has an entry for each row only by chance is still taken as a column. Nothing in the file tells.

## Quotes in CSV and TSV

Only medoid's own results had their quotes heeded, by their header. Now any file with an unquoted cell says by its quotes what is text.
Making every quoted column text would have turned pandas' quoted dates and R's quoted IDs into text, so only numbers whose spelling could be lost are affected.
A file that quotes everything cannot tell `"2101.00010"` from a price, and gets a note.

TSV is defined without quotes, but pandas and R quote it. Reading it never with quotes would change their text. So it is read with quotes, and again without if they
break CSV's rules or swallow rows. A cell that is wholly quoted, in a file with no other sign, still loses its quotes.

## Arrow's end mark

It is optional, so its absence proves nothing, and a stream that is cut between two batches is now read as whole. A cut anywhere else is refused by Arrow.
That lost rows, and was [taken back for all but a lone batch](bugs/arrow-stream-cut-between-batches.md).
The server now writes the mark, so that 0.4.0 reads its downloads too. Reading every download back also showed that an infinity turned a column of JSON rows into text.

## Transposed arrays

Standardised features have the same means as transposed embeddings, so no test of the values tells them apart. The refusal now also needs a model's width in rows and none in
columns. This replaced two exceptions and an exception to them. The cost: 64 by 101, or 768 by 1,024, is now only pointed out.

## Repeated IDs

The documents promise that the later file and row win, and a fault test imports a folder in which each file replaces a fifth of the one before.

| option | why, or why not |
|---|---|
| Refuse any repeat within a path | The simplest, but it breaks that promise, and one duplicate would stop a billion rows |
| Compare the files' first IDs | No extra read, but shuffled or filtered shards escape, and so does one joined file |
| Check while importing | The refusal would come after rows had been replaced |
| Refuse if half of a file's IDs are another's | Refuses a small file of corrections |
| **Refuse if a file would lose a quarter of its rows** | Chosen. Restarting shards lose nearly all, and chunks that share a document's ID at least half |

A copy with the same vector loses no point, so the vectors are compared, but only if the IDs alone would refuse. A shell turns a pattern into separate paths, where the
later one must win. Only names such as `part-3` say that those are shards: `day1` and `day2` may well be corrections.
Rows that are passed in memory or inserted keep their documented meaning, and are not checked. Nor are the shares of different importers compared.

The check reads the IDs once more. These are CPU seconds to open and read one file of 64 values a row, the least and most of three alternate runs on a busy machine:

| file | without | with |
|---|---|---|
| Parquet, 500,000 integer IDs | 0.19 to 0.26 | 0.29 to 0.32 |
| Parquet, 500,000 text IDs | 0.22 to 0.27 | 0.38 |
| CSV, 20,000 rows | 0.27 to 0.30 | 0.31 to 0.36 |
| JSON Lines, 20,000 rows | 0.33 to 0.40 | 0.47 to 0.51 |

That is about 0.3 microseconds a row for Parquet, whatever the vectors' width. For text, the first pass could gather the hashes, if it knew the ID column.

## pandas' index

Taking the index as the IDs would silently change the answer for programs that use `iloc`. So a file is refused where Python refuses the frame, and texts give the IDs in both.

## Lists of IDs

Each of several lists must now name a row. The union was made in the client, so the cluster could not tell.

| option | why, or why not |
|---|---|
| A job for each list | A pass over the vectors each |
| Count by list in the scoring tasks | Changes stored jobs, and a stored answer would skip the check |
| **Send the lists' lengths, and count when the job is submitted** | Chosen. It is the search that a delete makes, and nothing new is stored |

A purge that matches nothing may be a repeat, and a finished purge keeps no trace of its IDs. A digest of the list would be one, since a
single ID can be guessed from it. So a list is judged by its text, as a table is, and an empty file is refused. [A later test](readers-second-look.md) added
that a collection's first purge is no repeat, and must match.

Saving the sample lists again in 67 ways found one silent miss: a space after an ID. Trimming would delete another row where the space is meant, and refusing every
such list would refuse medoid's own. So the rows decide. To exclude, those IDs are a list of their own. To delete, a dry run counts both spellings.
Of 128 variants of CSV and JSON rows, only a spreadsheet's serial dates were misread with no word, as the integers that they are.

## Rules that were dropped

| rule | now |
|---|---|
| `[]` among lines of batches is no row | It is a bad row, as among vectors |
| A CSV shard of only empty rows gives bad rows | It is refused |
| A lone JSON object with an ID is no list if it has a list without floats | It is none if it has any other key |

The aim was 100 fewer lines in these readers, and it was missed: they grew by 56. The check of repeated IDs and of pandas' index took about 105, and the dropped
and merged rules gave back about 50. What is left is mostly the numbering of empty CSV rows, headerless files and the shapes of JSON. Dropping any of
those would shift row numbers silently, or refuse files that 0.4.0 reads.
