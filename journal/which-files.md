# Which files are read, and how their bytes arrive

Eleven scripts showed that 0.4.0 lost rows or IDs with exit 0, or refused ordinary folders and servers. Five were regressions, each from a guess
that had been added for one example. The aim was rules that a user can predict, in fewer lines. The rules changed; the lines grew (last section).

## Hidden names

0.4.0 hid folders by prefix: `_temp*`, `_log*`, `__*`. So `_logos` and `__background__` were passed over, 5 of 10 IDs were purged, and 20 of 60 rows imported.

| option | result |
|---|---|
| Refuse every unknown `_name` | Safe, but one in 64 base64url IDs starts with `_`, so a folder for each video could never be read |
| Read everything that is no known leftover | `lists/*` would take `.old.txt`, which no shell does, and a purge cannot be undone |
| **Exact names are passed over, `_name` is ordinary, and rows under any other dot name are refused** | Chosen |

Dot names keep a class of their own because both readings are common: `.NET` is a category, and `.a.parquet` a draft. `.zenodo.json` holds no rows and refuses nothing.
A folder of lists also passed over `state.txt`, for Hugging Face's `state.json`, and `late.lst`. The first is now read, and the second refused.

A dead link refused any `**` pattern, since it might be a folder on a disk that is not mounted. One with an ending now counts as a file. A dead link to a folder named
like `example.com` is therefore missed by a pattern.

A `.mat` file of 227 bytes refused a folder of 200 x 128 values. A file in an unread format is now left out if it is smaller than one vector, which is certain, or is named
like a model or labels and not like vectors, which is still a guess. A share of the input's size was rejected: it would lose a short last shard.

## What a shell has expanded

`table/*.parquet` without quotes cannot be told from files named on purpose, and gave 100 rows of a Delta table that had 10.

| option | result |
|---|---|
| Refuse if the named files are all that the folder has | Misses `part-0*`, and refuses a table that never had a deletion |
| Always refuse, with an option | Breaks the documented way to read such a table |
| **That, but replay Delta's JSON commits, and trust URLs** | Chosen, for 13 lines. A file whose `add` is only in a checkpoint needs `--as-given`, as do the other kinds of table (Iceberg lists its files in Avro) |

Shards that count themselves (`2-of-3`) are refused if the others are not on the disk, and only reported if they were just not asked for. Refusing every shortfall would stop
`train-0000[0-3]*`. `--expected-rows` marks a share, so imports from many machines work as documented. Gaps in plain numbers are not judged: Spark skips empty partitions.

## Two models' tables

Without IDs or texts, nothing in two tables says whether their points are the same. Equal length is the only sign, and it is now a refusal, by the whole series' rows.
Wrong guess: that different texts prove different points. A column `model` has one text in each file, so only a text that varies counts. Also, `model_a` and `vit_b32`
had passed for shard codes, and `minilm/0.parquet` was exempt for its short name. The cost is that `cat.parquet` and `dog.parquet`, of equal length and with no IDs or
texts, need a pattern. `model1` and `model2` still look like shards, and two models that kept different numbers of rows are not noticed. Comparing the tables' Gram matrices
was considered and not built: it is one more guess, with a threshold. [A later rule](bugs/named-shards-restart-ids.md) catches both where the tables have texts.

## Pages of a listing

Refusing whatever looks paged would refuse Apache, whose sort links have queries too. So all such links are followed, and the entries joined. A page whose list has been seen
leads no further, which ends both endless "next" links and the sort orders. Stopping at a page with no *new* entry was rejected on paper: a view in another order can cut the one chain
that reaches every file. A denied `?upload` is ignored; a denied "next", or a denied query with a number in it, is a refusal.
A link to elsewhere that says "next" only in another language, or in a picture without `alt`, is still missed.

## The bytes

| option | result |
|---|---|
| Keep fsspec's aiohttp client, with a hook | It has no retries, calls every failure "not found", and cannot retry a body that is cut |
| Add `aiohttp-retry` | Not tried: one more dependency, where urllib3 is one already |
| Download every file | The least code, but the disk must hold the input, and Parquet's columns could not be skipped |
| **urllib3 and its `Retry`, ranges by default, and a whole download wherever a reply is doubtful** | Chosen. One way out serves no ranges, short ranges, chunks, gzip and mirrors |

For mirrors, ignoring the ETag would bring back the half-old, half-new import, and comparing a sample of bytes would miss a small edit. A digest is kept of each part that was read,
and the download must match them all. urllib3's gzip decoder ends silently on a truncated stream, so Python's `gzip` decodes. The copy has no name, since Ctrl-C leaves by `os._exit`;
the price is an open file for each copy. A reply that ends only by closing is still refused: a second download could be cut at the same place.

Seconds for `Points.read` over loopback on two busy cores, one run each but for the first line:

| input | 0.4.0 | now |
|---|---|---|
| Parquet, 400,000 x 128, aiohttp's file server | 2.63, 2.55, 2.12 | 2.30, 2.19, 2.05 |
| the same from `python -m http.server`, which has no ranges | refused | 2.21 |
| 1,500 small files, aiohttp | 27.9 | 23.2 |
| 1,500 small files, `http.server` | 43.1 | 29.8 |

Thirty variants of a CSV file gave the same result from the disk and from a server that chunks and compresses.

Left as it is: an import's fingerprint has the ETag, so a rerun that meets another mirror starts anew.
Cookies are no longer kept across a redirect.

## The lines

These ten files had 1,394 lines and have about 1,600: 132 more for the HTTP client, 33 for pages, and 40 for shard counts and Delta's log. Cuts that were weighed:

| cut | lines | why not |
|---|---|---|
| Tables without IDs must be one series, as arrays must | about 45 | Refuses `books.parquet` beside `web.parquet`, which the docs promise |
| No rule for `a_fixed` beside `a` | 14 | Without IDs the rows would be doubled silently |
| No links from scripts, no folders without a slash | about 20 | Each lost rows silently before |
| Move the HTTP client to another package | 174 | Only the count would change |
