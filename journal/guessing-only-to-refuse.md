# Readers guess only to refuse or to warn

## The problem

Release 0.6.0 had five known issues on inputs whose cause was the same. Two inputs have the same bytes and mean different things, and a rule chose between them
by a file's name, the gaps between numbers, or the words of a text. Each rule had been sharpened once or twice, and each was still wrong for some file, with exit 0.
Scripts showed it: `books web` lost all 100 rows of the first file, and a text about one row outlived that row's purge in 11 others.

So a guess may now refuse or warn. What is stored follows from a fixed rule, from what the file's writer stated, or from an option.

## Each case

| input | 0.6.0 | now | what users pay |
|---|---|---|---|
| Files that restart their IDs | Three patterns on names chose among a quarter, three quarters and no limit | A quarter, for all of a command's files | `old new` needs `--as-given` if it replaces that much, or begins with the same 8 IDs |
| `1.5` beside `1.50` | Text if the decimals count up in steps of 20, else numbers | Refused, naming `--types` | Prices in two spellings need the option once. Later imports take the collection's type |
| A value at the top of a JSON batch | Shared, unless it was long or named an ID | Left out with a note, unless `--attributes` names it | `"split": "test"` must be named |
| A list's lone column | Taken for IDs | Refused if the rows have that column too | Where the rows have an attribute `id`, the list's column is `$id` |
| Packed bits | A note by the type, in each of two readers | One note, by the values, for every format and for Python | Whole numbers that were saved as floats, as SIFT's are, get it too |
| A transposed array | A note only if the values showed it | The shape alone gives one | A note on, say, 300 points of 960 values |
| Two models' tables | Nothing | A note that names them | A note on shards that have no IDs, no texts and no shard 0 or 1 |

Numbers and booleans at the top of a batch are left out like texts, since `"age": 34` is as private as a name.

**A few corrections.** We first refused any later file that begins with the same 8 IDs, and so ten corrections of the first rows of 40,000, which is ordinary use.
A file that is named by itself may now replace under 1% in that way. That let [a short last shard](bugs/short-last-shard-restarts-ids.md) pass too, so shards and splits of one set have no such exception.

**Small files beside large ones.** One sample of 4M IDs over 2B rows takes every 477th, so it cannot judge a file of a few thousand rows. Release 0.6.0 gave each path a sample of its own, so one sample for all
would have lost that. Files with under 64 sampled rows are therefore compared again among themselves. A step for each file was considered, but at 1,024 IDs each, 100,000 files would take 1.6 GB.

**Class names.** A `ClassLabel` could stay a number and gain a second column of names, which breaks no program. But `label = 'bag'` is what people type, and the number means nothing outside its data set.
So the names are stored. A collection that has the numbers keeps them, and `label = 3` on names is refused, never answered wrongly.

## What the writer stated

- **Parquet's total.** The row groups are counted. A total above their sum is damage. We also tried reading a file whose counts are all 0, to see if it has values, but Arrow reads none from it, so that check was dropped.
- **Tensors.** A flat list whose shape is in Ray's or Daft's metadata, or in a column beside it, is turned into a list of vectors, so that the rule for tokens applies unchanged.
  Our first version then took the column `emb_shape` for the vectors, since it was the only list left that is named like them. Such a column is now no choice. Ray's pickled shapes are parsed with `pickletools`, and never run.
  These forms were written by hand in the tests, and not by Ray or Daft.
- **`.fbin`.** The size tells the 32-bit header from the 64-bit one.

## Tables with a log

Reading them by their own libraries is the cure, and is not built. Until then their folders and patterns are refused.

| option for a Delta file that is named | why, or why not |
|---|---|
| Refuse it always | The fewest rules. But 0.6.0 documents naming the current files, and their rows are right in a plain table |
| Refuse the features that are known to harm | The next feature would be misread again |
| **Read it only under a protocol that we know in full** | Chosen. Column mapping, commits that a catalog manages, a protocol that is only in a checkpoint, and partition values that are not in the path are all refused |

Iceberg is known by the name of a metadata file, among the files or in `metadata` at any level above them. That name must have a version, so `model.metadata.json` refuses nothing.
That missed [tables whose data and metadata lie apart](bugs/iceberg-files-apart-from-metadata.md), whose files are now known by themselves.
Lance is known by its own files. Its `_deletions/*.arrow` has a column `row_id`, which a list of IDs would have taken for IDs.

## Requests while an import is planned

A node asked S3 for each file in turn, though the listing had every size and tag. A cache on the filesystem would outlive the import, since a node keeps its clients.
So the listings of one path are kept with its files (`ListedKeys`), and answer for files, for folders, for tables' logs and for metadata beside arrays.
A listed file with no ETag is still asked for, since its time may be spelled otherwise later. What no listing answers, such as web files and URLs that are named one by one, is asked 8 or 16 at a time.
With 60 files, 14 requests now follow one another before the first is opened, and the test shows that their number does not grow with the files.

## Hugging Face's shuffled data sets

Their own iterator gathers rows one by one, which took 15 s for 20,000 x 384. One Arrow `take` would first join all chunks of a memory-mapped table. So rows are taken chunk by chunk, 256 MB at a time: 0.08 s.

## Tests that were replaced

The tests of the removed rules now state the new ones, on the same inputs: `test_a_later_path_replaces_every_row_of_an_earlier_one_only_as_given`, `test_versions_that_would_be_one_number_need_their_type`,
`test_two_spellings_of_a_number_are_prices_or_versions_as_the_user_says` and `test_two_models_tables_with_neither_ids_nor_texts_are_pointed_out`, which was an expected failure that asked for a refusal.
The new ones are in `tests/readers/test_stated_facts.py`, `tests/readers/test_stores.py` and `tests/transfers/test_stated_types.py`.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### Files that look sound

Some mistaken files have the same bytes as sound ones. Check the line "reading N rows of D values", and the notes after it.

- A transposed array is refused or gets a note if its shape or its values show it. One whose height and width are both usual widths, such as 768 by 1,024, may get neither. Save one vector in each row.
- Two models' tables in one folder, with neither IDs nor texts, are read as different points. A note names them, unless they are numbered like shards from 0 or 1.
- A file that loses under a quarter of its rows to later ones with the same IDs is taken for corrected, unless both begin with the same 8 IDs. Even then it is, if the later file is named by itself, replaces under 1%, and is no shard or split of the same set. So is a last shard of up to 3 rows. The import says how many rows were replaced.
- In CSV, `1.10` is the number 1.1 unless the same import has `1.1` too. For a column of versions, add `--types NAME=string` to the first import.
- An Arrow stream that is cut just after its first batch looks like one that was saved without an end mark. It is read, with a note.
- A Delta or Iceberg table's log cannot be seen through a signed URL, on a server that shows no folders, or if it is kept apart from the files. The files that Iceberg itself wrote are known all the same. Others are read as plain Parquet, with any rows that the table has deleted. Give the table instead.
- A CSV list of IDs is refused if its only quoted cell has a line that looks like a row, since a stray quote gives the same bytes. Quote all its text.
- The `.txt` or `.jsonl` file of a match that found nothing is empty, like that of a failed command, so `--exclude` needs `--allow-unmatched-exclude` for it.
- Where rows are numbered through several files, a CSV file of one column may not end in a blank line, unless it is the last file. A missing vector looks the same. Delete that line.
