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

## Exports by the nodes

A client that pulls 3 TB through one coordinator takes hours. So an export to an allowed location is now a transfer, and the code that writes is a package below both client and node.
Its three steps, `begin`, `add` and `publish`, may each be taken twice, or by a node that wakes long after it was given up. The catalog's compares cannot fence a file in a bucket.

| Question | Options | Chosen, and why |
|---|---|---|
| What fences a late writer in a folder | A lock; the export's tag in each draft's name; the drafts' folder itself | The last. A paused node keeps a lock. Writers reach `_unfinished` by descriptor and look for their claim in it, and the kernel creates nothing in a removed folder |
| What hides part of an export in a bucket | Drafts and a copy; a `_SUCCESS` file; a marker that breaks readers | The marker. A copy writes every byte twice and is not atomic either, and few readers look for `_SUCCESS`. A folder has the marker too while its 10,000 files move up |
| A bucket that holds an unfinished export of other rows | Delete its files, as in a folder; refuse | Refuse. A node that pauses while it deletes would later delete the finished export's files |
| How a new driver knows what is done | A record for each file; reading them again; their footers | Each footer has its rows and checksum. Only files that were there before the transfer are read in full |
| Who filters for a client's export | The client; the coordinator; the holders | The holders, with the function that feeds their own writer |
| What goes to a store | A stream; a nameless local file | The file. fsspec's stream commits what it has when it is closed, also after an error |

The fence in a bucket rests on conditional writes, which were tested on SeaweedFS only. The folder's was tested on a local disk, not on NFS.

An order is a run of neighbours in the same files, of up to 256 MB, and goes first to a node that holds them. It is read 16 MB at a time.

`bench.export`, 64 float16, on three cores of a busy box, one run each. Seconds, with the nodes' or the client's CPU seconds:

| | Nodes: command line | Python | HTTP | Client: command line | Python |
|---|---|---|---|---|---|
| 2M rows in 10 partitions | 3.0 (3.6) | 2.3 (3.7) | 2.3 (4.0) | 3.2 (4.3) | 2.9 (3.8) |
| a tenth of them, two columns | 1.8 (1.4) | 1.2 (0.9) | 1.0 (0.8) | 1.4 (1.1) | 0.8 (0.5) |
| 1M rows in 10,000 partitions | 13.5 (24) | 13.5 (26) | 12.8 (26) | 33.6 (39) | 30.2 (38) |

So a GB costs the nodes 13 CPU s, of which Parquet's encoding is about 7, and a file costs 2.2 ms. At 200,000 rows a file, that is under 1%. There is still a file for each partition, as the manual promises.

Beside eight exports on three nodes, a small job took 0.44 to 0.72 s, against 0.34 to 0.40 alone. With a node paused, an export to S3 ended 3 s later. With the store killed, it failed after 33 s and named the endpoint.

## Downloads by machine

`read_rows` made a trip to etcd and a call for each partition, one after another. 40,000 rows in 4,096 partitions took 41 and 42 s in release 0.4.0, on a busy box.
It now fetches small neighbours as one, several runs ahead, and looks for moved files ten times a second at most. That takes 0.08, 0.08 and 0.07 s.
