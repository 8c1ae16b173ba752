# Imports by the nodes

## The problem

Every imported byte passed a client and a coordinator, at about 200 MB a CPU second of the coordinator's one event loop. On 125 machines an import ran at 95 MB/s, and more machines did not help.
2B x 768 is 3 TB.

## The decisions

**Who decides what the input is.** The readers' rules look at the input as a whole: which files are rows, how arrays pair with metadata, the common schema, whether IDs restart.
They open every file, and read every ID once. For 2B rows that is 16 GB, so no one process may do it.

| Option | Why not, or why |
|---|---|
| The client decides, and sends a plan | It reads all footers and IDs, needs the credentials, and curl cannot do it |
| A second, distributed set of rules | Two sets would soon give other rows |
| Send readers as pickles | Least code, but nodes would load pickles, and a list reader holds all its IDs |
| **One node runs the client's code with another pool** | Chosen. Each function that the rules map over files is a small message (`readers/questions.py`), and a reader travels as its attributes (`headers.py`). A file is opened three times in place of once, which is why text stays with the client |

None but the last was built. The check for restarting IDs compared up to 4M of each path's. With 1,600 files that are named one by one that was every ID, one path after another. The paths now share one sample, and are read together.

**How rows reach their tablets.** A node writes a part as an ordinary batch with three copies, and the ordinary seal pulls each tablet's range. So order of replacement, receipts, purges, losses and quotas needed no new code.
The price is that each byte crosses the network five times and is written six times, where a direct shuffle into segments would need three and three. Parts that are kept once and read again if lost would need three and four. Neither was built.

**Parts and waves.** A seal pulls a piece of each part for each tablet, so parts grow with the fourth root of the import: 16 MiB at 1 GB, 65 at 2B x 64 (4,300 parts), 119 at 2B x 768 (25,000).
A part costs its coordinator one call and a few transactions: 24 and 42 parts a second at the targets' rates (calculated). Unsealed parts are held to 0.3 of the import, and half of that starts a seal.

**Not the task driver.** Tasks are pure, and these write files and read servers. They need no pulls or stages either, so `net/dealing.py` deals them, and they take their turns on the same board.

**Guards sit in the filesystem object,** not at the request, because the readers make up paths themselves: siblings, further pages, a table's log.

## Measured

`python -m bench.importing --gigabytes 0.8 --importers 4 --nodes 4 [--by-nodes]`, with TLS, on 4 cores of a box at a load of about 100. One run each, so only the direction counts.

| CPU s a GB | Nodes | Coordinators | etcd | Clients | Seconds | Disk, over three copies of the files |
|---|---|---|---|---|---|---|
| by the nodes | 40.8 | 2.8 | 3.0 | 0.9 | 16.4 | 1.29 |
| by four clients | 46.4 | 9.8 | 5.2 | 12.0 | 29.9 | 1.66 |

The coordinators received 0.01 of the files' bytes. The target of 20 CPU s a GB is missed here. Half of the nodes' time (19.7) is on their event loops, which suggests the five crossings under TLS.

Without TLS, on 3 nodes and 0.53 GB, the nodes took 22 CPU s a GB from a folder, and 26 from a web server, which sent 1.6 times the files' bytes (one run each, at a load of 200).
In one process, three runs on 66 MB gave, in CPU s a GB: opening and checking IDs 1.1 to 1.9, decoding and checking 2.8 to 3.0, the part's name 0.2, and sorting and packing 1.7 to 1.8.
So reading is about 6, and the six copies and the seal are about 16, or 35 under TLS. That is where the next gain is.

1,600 small files, named one by one on 40 servers, took 18 requests and 56 ms of the nodes' CPU each. How much of that stays on the deciding node was not measured.

## Left

journal/wide-imports.md goes on from here, to 800 machines.

- A slow node that stays alive keeps its file, and one large file has one reader.
