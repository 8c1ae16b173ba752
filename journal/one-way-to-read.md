# One way to read a table

Annotations had a reader of their own, of 81 lines, which found its files as lists of IDs do. It looked simple because it skipped what the readers had learnt about rows.
Testers found six bugs there, and three more beside them. Each was a rule that held for rows and was missing: see [annotation-folder-skips-rules](bugs/annotation-folder-skips-rules.md).

| option | why, or why not |
|---|---|
| Call each missing rule from the second reader | The next rule would be missing again |
| **An annotation is a source whose schema has no vectors** | Chosen. The same code lists, checks, cuts and identifies both |
| Make lists of IDs sources too | Lists may mix formats, overlap, have no header and come through a pipe. Most rules for rows would need an exception |

Three things depend on vectors, and each got a counterpart.

| question | rows | entries |
|---|---|---|
| Which of a folder's files are the input? | those with vectors like most | those with IDs and values |
| May a text file that is not read be a shard? | it has runs of numbers | it has the names of the shards' columns |
| Does a repeated ID lose anything? | its vector differs | its values differ, or a column is missing |

The readers of CSV and JSON had one flag, "has vectors", which stood for two things. Metadata goes by position, so a bad line cannot be skipped, and a lost row shows in the count.
Entries and lists stand alone, so they need the checks for a row of totals and for stray quotes. That is now a flag of its own.

Lists share the rules that concern names: logs, missing, stale and unread shards. The files of `match --against` are opened once, as a source, by the command that also guards `--out`.

One choice was close. A folder of entries with `train` and `test`, or with two formats, was read before, and now needs its paths named. Splits with different IDs would do an annotation no harm.
But an exception would be a second rule for folders, and the refusal says what to do.

The readers did not get smaller. The second reader went, but the checks for erased columns, stray quotes, cut streams and long texts are new.
