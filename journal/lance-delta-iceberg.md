# Lance, Delta and Iceberg tables

**Problem.** A trial as a new user found that such tables were refused, and so were their objects in Python. The readers parsed Delta's JSON commits by hand, only to let single files pass,
and that parser had given two wrong answers (mapped columns, staged commits). Users wrote a script that exported Parquet, and a second one that worked out the deletes.

## Deleting what a new version lacks

| Option | Why not, or why |
|---|---|
| The importer reads the earlier version, and stages deletes for the difference | That version may have been vacuumed. It would also delete a row that the user has since corrected by hand |
| The importer downloads the collection's IDs, as `--replace` does | All IDs pass one process, and nothing in them says where a row is from |
| A hidden attribute with the table's name | It changes digests and exports, and costs bytes in each row |
| **The turn in `$origin`** | Chosen. Each version of a row already has the turn of the import that wrote it. The catalog lists each table's turns, and the commit's patch step, which compares keys on every tablet anyway, adds tombstones for the live rows of those turns that the stage lacks |

None of the first three was built. The chosen one needs no new stored format, and no ID leaves a node.

- A tombstone keeps the origin of the row that it deletes. With the new import's turn, it would keep out an unfinished import of files that started between the two versions, whose row is not the table's.
- An import that commits after a later one of the same table is dropped whole. Otherwise it would bring back rows that the later one never saw, and so left no tombstone for.
- `--skip-known` passes over files only if the known ones are exactly those of the recorded version. Finer steps need to know which file a row is from. That is in `$origin` too (the part), but no record maps parts to files.
  **This is what stands in the way** of a cheap import after a delete: it now costs as much as the first import.

## Which table is the same

By place alone, `rm -r batch.lance` and a new batch under that name would delete last week's rows, and so would two loading machines with one path. By ID alone, a copy that has gone its own way would.
So both must agree, and a doubt is refused until `--replace` or `--as-given` settles it. Lance has no ID: its first file's random name, or the time of the recorded version, stands for one.
A Lance object that has a branch checked out reports the main branch's URI. Handed to the nodes by URI and number, it would have given other rows, so the branch is found by that time too.

## Who opens the files

The libraries' own scans were the first plan. By their source, `DeltaTable.scan` keeps no order, which resuming needs. `to_pyarrow_dataset` refuses deletion vectors and mapped columns. PyIceberg's scan holds a whole file in a list.
All open whatever the metadata names, and PyIceberg lets a table's properties choose the endpoint and the class of its I/O.

- For Delta and Iceberg the library says which files, columns, constants and deleted rows there are, and our Parquet reader reads them through the confined filesystem. The tests compare the rows with the library's scan.
- delta-rs gets a private copy of the log. So it needs no credentials of its own, and its sidecars and deletion vectors are checked before it can open them.
- Only Lance reads Lance's files. Checking paths first would leave a race with a link. On a node's disk it gets a private folder of links to descriptors that are open and checked. A bucket has no links, so names are checked there.
- Iceberg's folder does not say which metadata is committed. Refusing every folder would be safest, and would refuse ordinary use. At first the newest file was taken and named, unless the folder showed a rival. That gave [a wrong answer](bugs/iceberg-folder-reads-uncommitted-rows.md).

**Wrong guess.** "The later file wins" seemed a fair rule for repeated IDs, as for files. A test of lists showed that a copy-on-write delete makes the oldest rows the latest, so a stale row would beat its correction. Such repeats are now refused.

## Times

`python -m bench.tables`: seconds for the whole command, least and most of two runs. Three nodes and the client share three cores of a box whose load was 50 to 125, so only large differences count.
The most "by the nodes" of the small case is the first import, which starts the reading processes. The last two columns are single runs by the nodes; for Parquet the first of them imports the same files again.

| 2,000 x 64 in 2 files | in process | by the client | by the nodes | after deleting 1% | after adding 1% |
|---|---|---|---|---|---|
| Parquet | 3.35 to 3.37 | 3.09 to 4.45 | 5.70 to 11.35 | 3.66 | 3.39 |
| Lance | 2.46 to 2.75 | 2.93 to 3.91 | 3.82 to 11.12 | 4.02 | 3.89 |
| Delta | 2.37 to 2.45 | 3.21 to 3.32 | 4.75 to 11.78 | 3.36 | 2.68 |
| Iceberg | 2.96 to 3.25 | 3.43 to 3.60 | 4.20 to 9.35 | 4.86 | 3.77 |

| 400,000 x 128 in 8 files | in process | by the client | by the nodes | after deleting 1% | after adding 1% |
|---|---|---|---|---|---|
| Parquet | 3.19 to 4.45 | 7.00 to 8.19 | 11.33 to 13.14 | 10.12 | 3.60 |
| Lance | 3.76 to 4.29 | 7.02 to 7.94 | 11.27 to 11.30 | 9.73 | 5.32 |
| Delta | 3.03 to 3.11 | 6.56 to 6.75 | 9.49 to 10.00 | 7.64 | 4.48 |
| Iceberg | 3.05 to 3.16 | 6.50 to 7.51 | 11.23 to 12.91 | 8.67 | 3.64 |

All four gave the same digest. A table costs what its Parquet does, apart from importing its library once: 0.4 s for Lance, 0.7 s for PyIceberg, and 0.02 s for delta-rs.
For 1,000 files of 5 rows, in process, the CPU seconds were 11.5 (Parquet), 11.4 (Lance, with its import), 8.9 (Delta) and 8.5 (Iceberg). That is the readers' cost for each file, whatever its format.

**Memory.** Reading one Lance fragment of 920 MB levels off at 680 MiB, against 230 for the same rows in Parquet. Most is what glibc keeps: with its threshold for mapping at 1 MB it is 380.
A smaller read-ahead gained nothing. Batches of 512 vectors gave 540, and are used. Before that change, a node with `--memory 2G` read a fragment of 460 MB, and its reading process peaked at 990 MiB. A node with too little leaves the table to the client.

**Not measured:** tables of more than 1,000 files, or more than one machine. On a node each Lance fragment opens the manifest again, which grows with the square of the fragments.
**Not tested:** Iceberg's deletion vectors in Puffin files, and stores other than S3.
