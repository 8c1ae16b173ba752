# Leads on the service

They came from the list of known bugs, with no script. [Those on files](leads-on-files.md) and [on jobs](leads-on-jobs.md) are apart.

| lead | outcome |
|---|---|
| A restore that is run again keeps what the first wrote | Fixed; `tests/data/test_restore_away.py` |
| A restore may miss the roll, or a drain after it end early | Fixed; `tests/data/test_restore_nodes.py` and `test_drains.py` |
| Import numbers are used again | [Fixed](import-number-reused.md), with the limits on their count and on `--request-ttl` |
| One lost file stops every backup, or every purge | Fixed: [backups](lost-file-stops-every-backup.md), [purges](unreadable-layout-stalls-purges.md) |
| 412 after a request took effect | Fixed: [drains](drain-outruns-seal.md), [long answers](long-answer-repeats-as-412.md) |
| `delete` misses a snapshot that a kept job holds | [Fixed](delete-misses-deleted-snapshot.md) |
| A background task dies unseen | Its process ends with the error; `tests/net/test_background.py` |
| One unreadable inode stops a node; opens that hang are not named | Fixed; `tests/storage/test_disk_faults.py` and `tests/data/test_failing_disks.py` |
| A slow seal is retried for ever | Each failure doubles its time |
| A frame with no copy is never made again | [Fixed](queued-task-loses-files.md) |
| Two short faults refuse a job | [Fixed](job-is-handed-over-only-once.md) |
| A swallowed connection hangs a client | [Fixed](swallowed-connection-hangs-client.md) |
| Headers that never end | Closed within two minutes; `tests/net/test_silent_connections.py` |
| Slow readers hold the budget for jobs | One that stops is cut off; `tests/coordinator/test_tables.py`. One that keeps reading holds its place, within its team's third |
| More ways to unfold a body | [Fixed](arrow-unfolds-past-limit.md) |
| A scan outlasts etcd's history | [Fixed](scan-outlasts-history.md) |
| A catalog that is lost during an upgrade forgets purges | [The restore is refused](restore-ends-purge-of-0-2-0.md) |
| Stale pid files | Harmless by reading: a pid is believed only while its process holds the file's lock |
| Admission counts a job as at most 2,000 partitions | Unchanged, and not run. A team's share of the budget for big jobs is 2,000, so a true count would never admit a larger one |
| A rolling upgrade refuses a `score` of 0.2.0 with a seed | Unchanged. Its record cannot tell `auto` from a number, and the refusal says to submit it again |
| One job spent 17 s outside its stages | Not seen again, and its cause is not known. No answer was wrong |
| Quick tasks wait for long ones in a burst | They do not on the board: `tests/node/test_board.py`. The burst of 55 jobs was not run again |
| Cancelled tasks keep computing | [Fixed](cancelled-task-computes-on.md) |
| A purge with over 30 namesakes waits for ever | [It ends](purge-of-many-namesakes.md) when the backups that it names are released |
| An old client's drain through a coordinator of 0.3.0 returns early | Both are that release's code. This client refuses that coordinator's answer, and the changelog has the upgrade step |
| A purged row's segment once stayed on a disk, with no purge under way | Not reproduced. After each of 18 purges beside inserts, backups, kills and pauses, no node's disk had the row. By reading, a copy that lands late, or a disk that is put back, gives this until garbage is collected |
