# Sizes are measured, and not guessed from counts

Six bugs of 0.7.0 had one cause. A limit in bytes or seconds was met by counting rows, IDs or records, whose size or number a user decides. No fix changes a stored format or a plan.

## The catalog's ranges

| Option | Why, or why not |
|---|---|
| Store an import's schema once | It needs a new format, and would leave the records of 0.7.0 and all other tables as they are. |
| Page the two reads that failed | About fifteen other ranges are read in the same way, and each new table adds one. |
| Page in the client (chosen) | A range in a transaction that only reads gets a limit. If its page is full, the rest is read at the same revision. A short range costs nothing more. |

A range beside a write cannot be paged. Those that are left have a limit, or hold a bounded number of small records.

Beginning an import writes a schema's names seven times in one transaction. That fits for 256 names of 256 characters of up to three bytes. With characters of four bytes it does not, and the import is refused.

## Kept jobs in a backup

These times are for 12,000 kept jobs, on four cores of a machine whose load was about 125. A backup has 20 s, and 0.13 ms more for each file.

| Read | Seconds |
|---|---|
| All records, 120 keys to a trip | 8.5 |
| The whole backup, with the jobs' files read in the same way | 12.7 |
| A scan of all jobs' records | 2.6 |
| A scan of all jobs' files | 1.1 |

Our first fix only shared the trips. By these times it would have failed again at about 22,000 jobs. Scans are quicker, but they also read a week of jobs that nobody kept, which could stop backups that work today. A longer grace would keep garbage for longer, and still depend on etcd's speed.

So the kept jobs are read before the deadline starts. Within it, the backup lists them, and reads only those whose record or files appear in etcd's history since.

## Texts in tasks

A plan cannot go by the length of IDs, since its sizes decide the picks. So the node adds up a task's text beyond 40 bytes a row: in its share's IDs, in what it pulls, and in the pieces that it fetches later. A task itself names what the node cannot see, such as its column of groups and the tables inside a packed bucket.

Above 8 MB the node sets four copies aside, and refuses the job only if no machine can hold two. It looks every 50 ms while a pull arrives, so it stops a pull that is far too large. The calls that are under way by then still pass the limit. A task that must start over asks for twice as much, or each further piece could restart it.

Columns that only a filter reads still count once. Counting them four times would slow ordinary jobs, which do not copy them.

The first version of the test passed without the fix, since its patches did not reach the simulated nodes. It now asserts that it has seen a task.
