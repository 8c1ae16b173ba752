# Exports that import to the same digest

The rows could already be streamed, but saving that stream and importing it gave another digest whenever the collection's partitions or
placement key were not those that an import would choose. Other things were lost too: an empty snapshot was refused, an attribute named `id`
became the ID, and a float32 score's origin was forgotten, so that `score >= 0.7` passed other rows.

## Where the missing facts go

| option | verdict |
|---|---|
| Print the `--partitions` and `--placement-key` to give | An import without them would silently give other subsets |
| A manifest beside the files | It is lost when files are copied by pattern, or imported one by one from many machines, and a download would need two requests |
| In each file's Parquet metadata | Chosen |

Arrow copies metadata into any table that is made from the file. So the record is only a default, is ignored if its columns are gone, and a row count
that differs is reported. The columns are `id` and `vector`, not `$id` and `$vector`, which SQL would have to quote.

## Who writes the Parquet

Encoding 10M rows of 64 float16 takes 9.6 CPU s (float32: 4.3, since Parquet stores float16 as byte strings), and checking them against the digest 0.5.
Coordinators also drive every job, so the client encodes, and gets the check almost free. The HTTP route runs the same writer, for those who have only curl.

## Part of an export must not pass for the whole

Writing each file atomically is not enough: a folder with 30 of 50 files imports without an error. Writing a sibling folder and renaming it fails when the
folder is a mount point. So the files wait in `_unfinished`, which readers pass over, and move up when the digest has been checked. A resumed export reads
its earlier files again instead of trusting a stored checksum, which also makes a second run a check of the copy.

## Found on the way

An attribute named `Unnamed: 0` was dropped by the coordinator as pandas' index, even from rows that had been checked already, so a copy lost it too.
