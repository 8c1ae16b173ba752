# Where the documents disagreed

A model listed every promise of 89454ff. It found 17 places where two documents disagree (D), and 16 groups of hedges (H). The stronger statement
is the promise. Its text was changed only where no system could keep it, or it was a slip of wording. Each was judged by reading the
documents and the code; a run is named where there was one.

## Kept by a fix

| | The stronger statement | Now |
|---|---|---|
| D5 | A late request never changes a later collection of its name | Holds without headers too: [late-plain-request](bugs/late-plain-request.md) |
| D7 | A purge never costs another row its backup | Marks are [for one collection](bugs/purge-of-another-collection-blocks-restore.md). Those that 0.3.0 wrote are still shared |
| D11 | One team's requests do not stall another's | [Lists of IDs](bugs/id-lists-exhaust-coordinator.md) and [JSON rows](bugs/json-rows-stall-coordinator.md) no longer do. quotas.md's "Other teams notice nothing" was about a quota's refusal, and now says so |
| D15 | `--min-gain 1` under `coverage` covers every row | [Fixed](bugs/lone-rows-lost-in-mergers.md), up to the size that algorithm.md gives. 12,000 rows in 900 piles got just one pick a pile, also with given points, skewed weights, groups, a target and `--avoid` |

## The text was mended

| | Why |
|---|---|
| D2 | The partition count is part of a snapshot, so that is no disagreement. No release can both fix a subset and repeat it, so promises.md names the algorithm version |
| D3 | A slip: "min(k, eligible points)" forgot `--min-gain`, whose purpose is a shorter list, and rows that `--avoid` bars |
| D5 | A write with no name and no header is the same bytes as a new write. No server can tell the two apart |
| D6 | A purge and a kept result that picked the purged row cannot both be honoured. A backup cannot know of a later revocation, which is why tokens return only when asked for |
| D8 | A slip: no cluster can erase "every file", such as an export. The help now names the nodes' files and the backups |
| D9 | NaN is null from the moment it is stored, as import.md promises. The comparison with DuckDB is on the stored rows |
| D10 | A slip: the limits are those of one request. An insert in pieces is [checked first](bugs/insert-refused-but-written.md), but a quota can stop it midway, and its error counts the rows |
| D13 | Three machines are the least, and a fourth lets copies be made again while one is gone. "Any order" does not mean that a founding goes ahead without some |
| D15 | "Best first" was a slip for a ranking whose head is a good short list |
| D16 | Slips: storage.md's sentence was about files and not records, and export.md left out the schema |
| D17 | Refusing these options would break programs that follow 0.3.0's manual. cli.md lists both exceptions. `--routing` with groups or a target was passed over in silence, and now gets a note on the command line, as `score`'s options do (`tests/client/test_options.py`) |

## The code falls short

No fix was tried for these. None loses a row or gives a wrong figure.

| | |
|---|---|
| D1 | The brief asks for a tree "that keeps the guarantee". The proofs assume exact greedy and k picks a leaf, so for the program as it runs half of greedy is measured. Only `certified_share` is proved for every result |
| D4 | An accepted job can be refused for size once its leaves have reported, by the rules in limits.md and curating.md; promises.md now says "within the limits". A running client's first write after a restore failed with `Conflict`, [and no longer does](bugs/first-write-after-restore.md) |
| D12 | [A merge can pass `--memory`](bugs/merge-passes-memory.md), and files in transit do not wait for it |
| D14 | "Two or three rounds" does not count round 0. That makes a snapshot's frame once. But with given points, `auto` or `--avoid` it is a further pass over the partitions in each job |

## Hedges

These are gone, since their bugs are fixed: a restore that deletes the files of late machines (H3), or cannot notice an old disk
once a current one joins (H6); 0.09 of what is left beside given points (H11), but for the sizes in the README's known issues. Upgrades from 0.3.0 now meet random faults (H16).

These stay, and excuse a loss, a wrong answer or a leak under default settings:

| | What it excuses | Could a system do better? |
|---|---|---|
| H2 | Writes are lost with two disks, and unseen damage counts as one. On one box all copies share a disk | The promise is for one machine. Waiting for three copies would cover two |
| H3 | A restore deletes the files that were written after the backup | Without their catalog nothing can read them |
| H3 | Backups that a purge by 0.2.0 broke stay broken | No: their files are gone |
| H6 | Purged rows return if every disk that knew of the purge is lost or put back. They can be read until a late machine that knew of it joins | [Not the first](bugs/old-disk-undoes-purge.md#what-can-be-known). The second only by refusing restores |
| H7 | A purge does not reach a dropped collection of the same name in a backup, results on a dropped collection, IDs in filters and in other jobs' lists, or imports' paths | [The backup and the lists are now reached](bugs/purge-misses-some-places.md). No fix was tried for the rest |
| H7 | Nor copies, exports, removed disks or freed blocks | No |
| H8 | A stream that has begun goes on for half a minute after a purge. An absent node keeps the rows, with exit 0 | [The stream is now cut off](bugs/purge-misses-some-places.md) |
| H9 | What 0.1.0 and 0.2.0 left in backups and logs | No: the changelog has the steps |
| H9 | A removed node joins again if it is started, since it still holds the secret | New credentials shut it out |
| H10 | Teams can read each other's rows, and every machine's secret is an admin's token | Yes, with features that medoid does not have |
| H12 | The finalist that is dropped is the better one about once in 30,000 times. Given points are not checked by `--avoid` | Values stay exact, and given points are not picks |
| H13 | A shortfall of counted shards is only reported. A snapshot cannot know of an import that has not begun | A machine's share of the shards looks like a shortfall. `--replace` left the rows past a new file's end, which is [fixed](bugs/replace-leaves-rows.md) |
| H15 | The repeat of a request whose answer was over 4 KB, and cannot be made again, gets 412, "not carried out", though it was | Yes. [Fixed](bugs/long-answer-repeats-as-412.md), but for large backups |

The rest excuse waiting or a refusal (H1, H4, H5), a weaker subset with an exact value (H11), a 64-bit digest (H14), or say what was not tested (H16).
