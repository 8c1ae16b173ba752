# Bugs that the faults found

A seed means `python -m tests.faults.campaign FOLDER --seeds N`, with the options shown. A seed fixes the faults but not the
timing, so a race need not come back on the same seed.

## 1. A lapsed lease became an internal error

Seed 4, at 4e907e7. A coordinator was cut off for 7 s and its lease ended. Once it was back, a submit failed with status 500,
`etcdserver: requested lease not found`, which the client rightly does not retry. The same error had been in the logs of
seed 1, under a single fault, where no user happened to see it. The checker caught it because it allows no error but
`Unavailable`.

A lapsed lease is now an `Unavailable` (0d50bea).

## 2. One flipped bit on one etcd member changed a snapshot

`tests/faults/test_catalog_damage.py`, at 627a219. The only wrong answer that a fault gave. With a member stopped, `"epoch":2` was turned
into `"epoch":3` in its database. It started, served the record, and a job on that snapshot returned the picks of the next one.
etcd checksums its log but not its database, and the periodic comparison of the members' hashes came too late.

Each value now ends in a digest of its key and itself, and a read that fails it goes to the next member (0d50bea). Keepers
compare hashes at start and every 10 s, and the odd member out is rebuilt.

## 3. A job could end in `DecodeError('Input data was truncated')`

Three times in the first 270 or so faults: `tests/faults/test_overlaps.py` (seed 104), seed 7, and seed 31 with
`--faults 24 --hold 0.3 --kinds wipe,old_disk`. In the first, a coordinator adopted a job whose driver had been killed, and
failed 80 ms later on the empty report of a task that had already run.

A fourth job, on seed 40 with `--extremes`, was refused because a task "gave another answer". The cause was the same: a
relayed copy of an output, which has no report, passed for the task's cached output (fixed in de58a8d). Seeds 7, 31, 40 and 104 then passed.

## 4. Promise 5 failed on small clusters in large partitions

Not a fault, but found by the same check: in process, default options, at 627a219. There are k planted clusters among lone
Gaussian points in 64 dimensions, under `coverage`. Greedy finds the optimum. In a *hub* cluster only the centre covers the rest.

| clusters | k | points in each | lone points | partitions | share of greedy |
|---|---|---|---|---|---|
| tight | 20 | 10 | 200,000 | 200 | 1.00 (by hash 0.78) |
| hub | 20 | 50 | 200,000 | 200 | 1.00 (by hash **0.27**) |
| hub | 10 | 100 | 1.2M | 6 | 1.00 |
| hub | 1,000 | 100 | 2.4M | 12 | 0.98 |
| tight | 100 | 30 | 1.2M | 100 | 0.98 |
| hub | 100 | 100 | 1.2M | 100 | 0.51 |
| hub | 30 | 100 | 1.2M | 100 | **0.44** |
| hub | 100 | 100 | 2.4M | 200 | **0.25** |
| tight | 50 | 10 | 2.4M | 200 | **0.28** |

A cluster with no more points than there are partitions looks like lone points in each leaf. That did no harm while leaves sent
everything on, and it did once a share was many times k and the snapshot was past the merge capacity.

A leaf now keeps its whole share when its own greedy leaves most of it unserved. The 0.44 and 0.28 rows then gave 1.00 at b31b351, as
did two new instances with a million decoys in groups of four. Routing by hash still has the weakness, and the promise now says so.

## 5. A hung etcd was never restarted

Seed 3, at 4e907e7. Six seconds after bits were flipped in its files, a running etcd stopped answering but did not exit. Its keeper
watched only for an exit, and logged time-outs for the five minutes until the run gave up. Users saw nothing, since the other two
members served, but the cluster was one failure from an outage for good.

The keeper now replaces an etcd that is silent for about 60 s while both others commit (7586081). Seed 3 then passed, but
that proves little, since which byte is flipped depends on timing; the keeper has a test that hangs etcd for certain.

## 6. One dead node sent a job round all the coordinators

`python -m tests.faults.delays`, at b31b351. Killing one node in round 1 added 11 s to a job of 3 s; by hand, up to 21 s. The logs showed
each coordinator driving the job in turn, though none had been touched. The rule that hands a job over fired on any trouble, and the
driver that left freed the finished outputs (fixed in 0eff6e3). The fault runs had passed, since the answer was right and they assert
nothing about time: only the benchmark showed it.

| seconds added, mean of two | killed node, round 1 | paused node, round 1 | paused node, round 2 | killed machine, round 3 |
|---|---|---|---|---|
| before | 11.1 | 8.2 | 8.5 | 4.9 |
| after (e5ae979) | 0.2 | 1.6 | 0.9 | 1.5 |

## A late request hit the wrong thing

At 05bc88b a coordinator that woke from a pause deleted rows from a later collection of the same name, and reopened a finished import.
[late-requests.md](late-requests.md) has the rest of the kind, and the design. 241 faults had found none of them, for three reasons:

- The workload never used a name twice, never imported, and made no request that could be refused. A late copy always met the very
  thing that it meant, and its receipt.
- Only a pause made requests late: once, by at most 12 s, and only those few that were in flight.
- The tests of late requests held back commits inside a coordinator, after it had looked the name up. None sent a public request again.

With reused names, imports and the fault `late`, five faults give eight violations at 05bc88b (seed 105, `--faults 5 --kinds late --scale 0.25`).

## The daily backup destroyed the only good one

At 05bc88b: back up, lose the catalog, start the cluster, and let the same command run again. It wrote the empty catalog over the file,
and `status` said healthy. Five more of the kind turned up once the question was "what can cost us a backup?":

| | What was lost |
|---|---|
| Holds were released when a backup was asked for | two runs whose answer or file was lost, or one late request, released every good backup |
| The latest caller's `--keep` applied to all | one backup by hand released 28 of a schedule's 30 |
| Holds were ordered by etcd's revision, which starts again after a restore | with `--keep 1` a new backup released itself |
| A backup that lacked files counted like any other | two days after a loss of files, the last whole backup went |
| A restore let all other files be collected | restoring the wrong backup ruined the right one in 30 s |

The tests missed them because each made exactly one backup, and restored it at once. Nothing ran the command a second time, as a
schedule does, and the fault workload has no backups. [operations.md](operations.md#backups) has the design.

## A snapshot expired under its result

A job at 14 s had no assignments at 28 s, with both retention times at 20 s. Deleting a snapshot did the same, at once, to every team's results. Each test set
one of the two times, or both to 1 s and looked only at the end, when everything was gone. None asked for assignments later than right after the job.

The steward now reads which snapshots the stored jobs name. A key for each use would have been simpler, but the jobs that 0.1.0 stored have none. Refusing
`snapshot delete` would have broken scripts that tidy up, and let any reader block an owner for a week; so the name goes at once and the rows follow the results.

## One team could fill the catalog and the nodes

[quotas.md](quotas.md) has the kind and the design. Each limit was tested for one request, and the test of growth used short retention times and small requests, so
it showed that things go away, not how much can be there before they do. The manual even named the gap, under "What is not limited", and so it passed for a decision.

## A newer etcd lost a safety check without a word

Found by reading etcd's source. The two settings whose names change between versions were passed as variables, on purpose, because an unknown
flag is fatal. That turned a loud failure into a silent one: 3.7 only warns about a variable that it does not know. They are flags now, chosen by
version and tried with `--version` before the member gives up anything.

Running every build that Debian and conda-forge offer showed the same at the other end. 3.4.3 passed as "3.4 or later", but has no
`/members/hashkv`, and the audit takes any failure there for a member that is away, so it would never have compared anything. And a program
that would not start at all was blamed on the disk, so its member gave up its seat and erased a good copy.

The tests missed these because they ran one etcd, and no test looked at what it was given.

## Filters passed the wrong rows, and options vanished

[filters.md](filters.md) has the design. Why the tests missed each:

| Fault | Why |
|---|---|
| float32 and decimals against a literal | The oracle was SQLite, which has one float type, and it was fed the rows *after* they were stored. A fault in storing was on both sides |
| times in text, zones, a time of day against a date | SQLite has no dates, so the generator used only bare dates, where text order is right |
| a backslash in `like`; a name in single quotes | No generated pattern had a backslash, and every generated condition had a column |
| a second `--exclude`, `--given`, `--where` or any other option | click keeps the last. Each test gave each option once |
| two equal JSON keys or query parameters; a query or body on a route that takes none | The fuzzer asked only that no request ends in a 500. A 200 passed |
| `select(k, ids=...)` scored instead; `id_column` with an array; `--columns` with `--out ids.txt` | Names were checked against the known ones, not against the call |
| `--exclude` from a pipe was empty for `--assignments` | Pipes and assignments were tested apart |

## Files were misread without a word

[reading-files.md](reading-files.md#rules-in-place-of-guesses) has the rules. The common cause: the tests wrote each format as the reader
expected it, and the fuzzer damaged those same files, asking only for sound rows or a refusal. Nothing asked what became of the *rest*.

| Fault | Why the tests missed it |
|---|---|
| Hex shards: 0a to 0f and the like were dropped | With no `--vector-column`, the name looked for was `""`, and a series of bare numbers had that name. The one test with hex names had Parquet twins, which took another path |
| A shard without an ending; `.json` beside `.jsonl`; a pattern that matched a folder | Leaving out was tested with files that deserved it |
| A first row taken as the header; `# e0` lost a dimension | Headerless files came only from `savetxt`'s default format, with no header option |
| A lone quote swallowed six rows of TSV | Only a quote that is *never* closed was tried. Two lone quotes close each other, and leave a row of the right width |
| IDs that restart in each file | `import` and `select --from` each printed their own account, and only the first was asserted |
| Delta's deleted rows; `--assignments` taken as metadata | Every test folder was written once, by one program |
| Token IDs, bytes or a list of IDs taken as the vectors | The test had token IDs beside flat floats. The fallback to integers was never tried with a better column that could not be read |
| pandas' index held the IDs | Dropping the index was itself a fix, tested with an index that meant nothing |
| `--out x.csv` changed IDs such as `-vid0` | The round trip went through medoid's own reader, which undoes the escape |

## A URL's password reached every team

Remote files were tested only on `memory://`, which has no credentials, and one string served both to open a file and to name it.
Now the name is made once without them, every `Error` hides what a URL carries, and the coordinator does so again for whatever a client sends.
The tests fetch from a real HTTP server, and search the outputs and every file of the cluster for the secret.

Three leaks showed only on the way. Forgetting `--from` split the URL at its `@`, leaving a password with no `@` after it to be known by. A long
description was cut short in mid-credential before it was stored. And the fingerprint was a fast hash of the URL, shown beside the rest of it,
so a password could be guessed offline.

## A download broke off after its headers

Once in many runs the HTTP fuzzer got 4,395 bytes of a reply and then a broken connection. That is where the second partition starts in its
snapshot's Parquet file. It had asked for a purge a moment before, and the steward retired the snapshot between the two partitions: each was
looked up in the catalog afresh. A drop, or the expiry of a deleted snapshot, did the same.

| Option | Verdict |
|---|---|
| Pin the snapshot, as a job does | A `read` token and a slow reader could hold up a purge or a drop for days |
| Read everything before the headers | A snapshot does not fit in memory |
| Go on from the files where they last were | Chosen. They never change, and stay for half a minute. A purge still ends only when they are gone |

Looking for other ways to fail after the headers found a second: a date beyond Python's years, such as a database's `infinity`, raised
`OverflowError` in the JSON writer, in a result's columns and in a job's groups. A result without nulls gave it as a bare number.

Some 340 tests of the transport, the catalog and whole clusters were then run on one core, shared with one or two busy loops, and passed. Reading them
found six that could still lose a race: five had one to three seconds to use a result, a ticket or a snapshot, and one slept while etcd committed.

## Runs that found nothing

Seeds 1 to 8 at 912f6c1 (241 faults), seeds 41 and 42 with `--extremes` (60), and six faults held for 70 s each, past the
deletion of files and the giving up of nodes (seed 21, `--faults 6 --hold 70 --kinds pause,cut,wipe,old_disk,cannot_be_called,full_disk`).

On real machines at 7f9af45: 55 faults, among them two destroyed machines. Under single faults the longest insert wait was 2.1 s.

Still open: under TLS, a coordinator that has been cut off logs uvloop's "Fatal error on SSL protocol". No request failed for it.

## The last check, at 420c9a8

The promises were listed afresh from the manual and compared with what the fault tests check. No wrong answer and no lost write turned up;
[fault-tests.md](fault-tests.md#figures-of-030-and-020) has the figures.

| Gap | What was done | Outcome |
|---|---|---|
| No fault ever struck an import | `tests/faults/test_imports.py`: 150 files with overlapping IDs; a machine killed, paused or wiped; the importer killed twice | every row once |
| Did the campaign really add and drain nodes? | counted: 14 times in seeds 1 to 8. Seed 51 with `--faults 8 --kinds replace_node` ran as well | no violation |
| The schedule ends other faults before a drain starts | once, by a script: six drains under the workload, each with a machine killed, paused or wiped while `drain` ran | no violation |
| No job met a manifest that no coordinator had read | a test in `test_missing_data.py` | an accepted job waits; a new one is refused |
| `certified_share` was recorded and not checked | checked against the planted optimum | holds |
| `collection copy` and assignments under faults | once, by a script, on 1.5M rows in 60 partitions: the copier and a machine killed; a machine killed or paused during the download | the same rows |

- **A row written twice looks like a row written once**, so a count of rows proves nothing about an import. The test overwrites
  rows that have landed before it resumes. With the import abandoned and run anew instead, it fails, as it should.
- **The workload had begun to pass `allow_unmatched_exclude` with every list.** The checker stayed as strict, since it works out the
  eligible rows itself. But the default, which could wrongly refuse a job after a retry, was never run under faults. The option now goes only
  with lists that may really miss: 451 of the campaign's 530 jobs with a list ran without it.
- **A wrong guess:** the first manifest test expected a new job to be accepted, and failed. It is refused with `Unavailable` once the client's
  patience ends, which promise 4 allows.

Two things cost more time than they should, and are still open:

- **Inserts stalled for 8.6 s (seed 1) and 8.4 s (seed 3) under what looked like one fault.** Both times bits had been flipped in one etcd member 7 to 10 s
  earlier, and `status` said healthy. Its keeper found the damage and stopped it just as the next fault took a second member, so there was no
  majority until that fault ended. Comparing hashes more often than every 10 s would narrow the window.
- **A paused machine slows the download of assignments**: 0.75 s became 4.7, 13.8 and 37.3 s for the three machines in turn. With a killed one it
  took about 1 s. The cause was not looked for.

Promise 5 keeps its known miss. At k = 200, 1,000 partitions and a capacity of 8,000, `hub-13` reached 0.68 of the optimum, `hub-8` 0.57 and
`hub-5` **0.47**. With the default capacity they reached 1.00, 0.95 and 0.89.

## Files written during a restore belonged to no catalog

Seeds 3012, 1020, 1032 and 1041, at f321d83: 4 of the first 11 campaign runs that ended with a restore. No answer was wrong, but the cluster never became healthy.

A file's name starts with its catalog's. A restore writes the collections first and takes on the old name last, since that name lets garbage
collection at the old files. In between, the sealer found restored batches, and wrote their segments under the name of the empty catalog that stood in.
So `status` reported a lost catalog for good, which also refuses backups. The files were never collected, and a purge would not have searched them. The tests of restores
missed it: it needs unsealed writes in the backup, and a sealer's turn within a fraction of a second.

| Option | Verdict |
|---|---|
| Take on the old name first | Garbage collection would delete the files of collections that are not yet written back |
| Hold back all writers until the restore ends | A file is written before it is committed, so strays with the wrong name would remain |
| Abandon the stand-in in the restore's last transaction | Chosen (23e78b4). Its listed files stay, and the others are collected |

That needed four more steps. An abandoned catalog's strays go whatever their stamps, so the same transaction raises the floor, and a seal in flight cannot
commit a file that is about to go. Its segments are spared while a layout cannot be read. Purges search them. And a later restore abandons
every stand-in whose files it brings back. The first guess, a coordinator's cached clock, was only the smaller part: the files' times lay inside the restore.

Earlier campaigns, with no restores, found no violation: 210 faults at 7b63220, 204 at f5e3725, and 48 with `--extremes` at 9b082ec.

Two long waits of inserts under what counted as one fault, both without a wrong answer:

- 13.0 s, seed 913 at 602f44b. As at 420c9a8, a keeper found earlier flipped bits just as the next fault took a second member.
- 9.6 s, seed 3027. A machine was cut off for 7 s, and a spare took its seat meanwhile. Only that machine's coordinator logged time-outs, so the
  inserts had probably been sent to it. That was not confirmed.

Against release 0.1.0, killing the machine that drives a job now adds 1.0 to 2.1 s, where it added 3.8 to 5.9 s. Pausing it still adds over 4 s.

# Faults of 0.2.0 that no random fault found

They came from reading the source and aiming. 405 more random faults had broken no promise.

## Subsets

| Fault | Cause | Kind | Why the tests missed it |
|---|---|---|---|
| The same snapshot and seed gave different subsets on seven threads | Leaves chose different bits, their parts were sorted apart, and the swaps took each offer's edges to be in order of row. Threads then wrote each other's rows | A native loop that assumed what nothing checked | In every test all leaves chose the same bits, the graphs were too small for the swaps to use a second thread, and the fault workload had no wide vectors |
| A look-ahead in lazy greedy read what another thread wrote | It ran past its own chunk | The same. It only steered a prefetch | No sanitizer was ever run |
| A changed salt changed 36 of 50 picks under quotas, unnoticed | No golden answer had a quota, a target, a least gain or `auto` | A route with no recorded answer | The cases were written before those routes |
| Long tails of topics lost up to three quarters of their gain | See [one-search.md](one-search.md) | A number tuned on one data set | The suite had no large k on millions of rows |
| (never released) A job on long vectors raised `ValueError` if a leaf had no row with weight | The trial for narrow axes took the maximum of no distances | An empty input | The tests of empty leaves had 64 dimensions, which are never narrowed. Drawn traps found it |
| (never released) A merger never ended, on 30 distinct vectors with given points | Importances nine orders apart made a draw's gap 1 or 2, rounded down. A draw of 249 gave 323, so a loop that shrank its sample did not | A loop whose end rested on "about" | Found by some 600 drawn requests on degenerate data. A draw now has at most the rows asked for |

The swaps now take edges in any order, and the loops over graphs and probes check their input. `tests/tree/test_threads.py` compares every task's
bytes on every route, on data that makes the leaves decide differently, and `make sanitize` runs it under the sanitizers.

## Importers and files

- **Two importers lost rows.** An import was known by path, size and time, and a part by its number, so one share's parts counted as the other's. Kind: a name that does not name the content. Siblings: a part sent again with other rows was acknowledged and dropped; a second run cut other parts once the collection had wider vectors; one path in two archives or hosts counted as one file. The earlier test of two machines used files of different sizes, and a test of the coordinator asserted that a part's second body is ignored.
- **`--id-from-path` replaced other files' rows.** Names were checked within one import only, and the docs left the rest to the user. No test imported twice with one prefix.
- **An exit in a progress function finished an import with rows missing.** The thread pool swallowed what was no `Exception`, and nothing added the rows up. Tests killed the process, and never ended one thread.
- **Files were misread, and ordinary folders refused.** Each cure was a list of names, for the format in which the fault was seen, and Python had its own choice of column. Each test was one example in one format, and none had a folder with things in it that nobody had listed. The tests now cross each rule with every format and with Python.
- **pandas' index was lost.** A range is stored only in the metadata, and a frame's index was dropped for row numbers, so `loc` found other rows. The tests' frames all had the default index, or one of scattered values in a file.
- **SIGABRT at exit.** Arrow's I/O thread could be the last to hold our CSV handler, and freeing it needs the GIL, which ends the thread inside a C++ destructor once Python is exiting. `Result.read` did the same with a Python file's bytes. Tests run commands within one long-lived process, so none met the exit.

## Purges

| Fault | Cause | Kind | Why the tests missed it |
|---|---|---|---|
| A backup made during a purge kept a result with the purged row | Clean segments were taken to mean clean results | Inferring instead of looking | No test made a backup inside a purge. The fault workload searched the disks only for vectors, which results did not hold |
| A row written between a purge's seal and its commit was deleted, not erased | The bound was read before the delete committed, with no compare | A read and a commit that nothing ties | The eraser is its rows' only writer, and never writes while it asks for a purge |
| A frame could outlast the erasing | Its delete compares, could lose to repair, and was not checked | The same | It needs a repair within milliseconds |
| IDs that match nothing were reported as gone | Nothing counted them | A success that was not measured | Every test purged rows that it had written |
| The purge's list of IDs stayed for 30 s, for as long as a node was away, and came back with a late copy of the request. Refusals and logs quoted IDs, and a kept result's groups can hold one row's value | The list of places had only what holds rows | A place that was not listed | The tests searched for vectors and attributes everywhere, but for IDs only in segments |
| A sound but misplaced file gave the purge internal errors, and repair could copy it | A hold has no digests, so its files were checked only against themselves | A read with no digest | The faults flip bits, which a file's own digests catch |
| One purge ruined a collection's backups, and erased kept results that never picked the row | Both were chosen | A loss that was documented instead of avoided | The tests asserted it, and the fault runs restored with `--skip-lost` |

A second reader, who had not written that code, then found these.

| Fault | Cause | Kind | Why the tests missed it |
|---|---|---|---|
| A restore brought back the rows of an unfinished purge | Its only record was in etcd | A loss that was documented instead of avoided | The tests waited for every purge before they lost the catalog |
| After a restore no purge could end | The restore kept all files, with no owner | The same | The tests asserted it, or released the backup |
| After a second restore, files were never collected in time and a purge did not end | The clock leapt from the backup's time, and so went back | A counter that starts again | Tests restored twice within seconds, and a hold kept the files anyway |
| A purge was accepted during a restore that was cut short, and would not have watched the rows' files | They belong to another catalog until the last step | A half-finished state that nothing checked | The test of such a restore only inserted |
| etcd's log kept IDs that a refusal quoted | The reason was in the job's record | A place that was not listed | IDs were searched for on the nodes and in the logs only |
| Compaction could write purged rows after a purge had noted the stray files | It read the layout before it took its stamp | A read and a fence in the wrong order | It needs 10 s of other collections' merges |
| An importer that outlasted a restore reported rows that were lost, and a restore freed the prefixes of made IDs | Nothing compared the counts; backups lacked a table | A success that was not measured | No test restored during or after an import |

## Requests that gave nonsense

| Fault | Cause | Kind | Why the tests missed it |
|---|---|---|---|
| `--balance` with a target from another source scored 0; groups with no weight got picks; a column of IDs gave picks by lot | picks that no group claimed were handed to any group | arbitrary picks | the oracle was greedy within the groups that the job had chosen, so it scored 0 too |
| With k below the number of groups, the first names won | ties went by sort order | arbitrary picks | the test's groups nearly all differed in size |
| `auto` gave picks that gained nothing, or 11 copies of one row | it was measured once on the whole snapshot, by a median that copies can hold | a figure measured on other rows than the job's | a test asserted that it ignores the filter, and only exact copies were tried |
| A target's own rows were picked | `--represent` did not narrow the candidates | an unsafe default | it was documented, and tested as documented |
| The random estimate was below the given points' value | their value was estimated again, with more noise than the picks add | an impossible figure | the test allowed 2% of the whole value |
| The worst represented points were missing under quotas | points of groups with no pick took the places, and were dropped later | a sentence beyond what was measured | every group had a pick |
| "The first 248 picks already match 1,000 random points" | true of the value only | the same | no test read the page's claims |
| Labels with gaps were refused | pandas writes them as floats | a file as users save it | the tests built Arrow integers |
| (never released) In an upgrade, a job had 0.2.0's number for `auto` and the new algorithm's picks. The first cure failed every adopted job with a number, 2 of 395 | 0.2.0 records the number alone. The submission's digest tells which was asked for ([upgrading.md](upgrading.md#auto-across-two-releases)) | mixed releases | the release check found both |
| (never released) Coordinators of 0.2.0 refused every job of a new client | it sent the new lists as null | mixed releases | only the release checks mix them; they found it |

## Versions and guards

| Fault | Cause | Kind | Why the tests missed it |
|---|---|---|---|
| 400 submissions at once all passed a limit of 100; purges had the same flaw; four drains at once left no machine; three coordinators each let in a whole quota | a read, then a write with no compare; coordinators did not tell each other what they had let in | check, then act | each limit was tested by requests in turn, at one coordinator |
| Scans failed for good on etcd up to 3.4.16 | pages were bounded by keys, and its gateway passes 4 MiB | a version that is accepted but not run | the test with large records ran only on 3.4.23. It fails on 3.4.16 at 8bbf326 |
| NumPy 2.0, msgspec 0.19 and pyarrow 21 were accepted (10 of 637 tests tried fail on the floors) | floors were never installed | the same | the tests ran on the pins alone |
| A header that is not UTF-8 gave a 500: `Medoid-Collection`, `Expect` on every route even without a token, and the WebSocket handshake's | aiohttp keeps such bytes as surrogates, which fail when encoded | malformed input | the fuzzer varied only what OpenAPI describes |
| A false `Content-Encoding`, a bad frame, and a bad or huge call between processes logged tracebacks | aiohttp decompressed bodies that were then refused; decoding errors were not caught | the same | no test read the logs, or sent a node nonsense |
| Listing 2,000 collections took 8 s; reading kept jobs and imports also made a call for each | a read inside a loop | a call for each item | tests list a handful |
| A call that outlasted its session raised RuntimeError at shutdown, or held the process for 10 s and logged a traceback | only the etcd client had been guarded | an example fixed, not its kind | no test closed a session first |

## A second pass

Purges, restores and imports, read again by their author:

| Fault | Cause | Kind | Why the tests missed it |
|---|---|---|---|
| A restore carried out a refused purge, and a returning node brought back a released backup or a finished purge | A file on a node was taken as proof that the catalog had it | Inferring instead of looking | No test lost the catalog just after a refusal, or with stale files on a node |
| A purge that a restore asked for again took rewritten rows and their kept results from later backups | One bound served two histories | A counter that means different things | The test of rewritten rows had one backup |
| Purges exited 3 after restoring a released backup, or one by 0.2.0 | The restore could not tell that it knew all the holds | A loss that was documented instead of avoided | The tests did not purge after those restores |
| Two machines with one host name replaced each other's rows under one prefix | The host name stood for the machine | A name that does not name the thing | The tests gave their machines different names |
| A file that differed in one value replaced another's made IDs | It was known by samples, or by its URL | The same | The tests' files differed everywhere |
| `AST constructor recursion depth mismatch` | NumPy's header reader and Jinja's floats use `ast`, which Python 3.11 cannot run on two threads | A library that is not safe across threads | It needs a garbage collection that switches threads within a parse |
| A job of 3,000 bytes showed as 5,600 in `team_bytes` | What was let in just before a count was in both | Counting twice | The test waited for a count on a figure that reservations also raise, and usually read it between counts |
| Three coordinators passed a quota by 1/32, and a count forgot writes under way | Each had its own untold 1/64, and a reservation ended at the next count | Check, then act | The test's requests were each larger than 1/64 |
| `nodes remove` could follow an undrain, without a `Medoid-Request` header | The check and the removal were not tied | The same | Drains were raced, removals not |
| `1 200,5` was a vector | Any mix of gaps counted | A guess from too little | No sample had such a column beside numbered ones |

And then by another reader:

| Fault | Cause | Kind | Why the tests missed it |
|---|---|---|---|
| A restore dropped an unfinished purge whose list was out of reach, or that 0.2.0 began, and the rows came back without a word | A missing list was taken for a finished purge | Inferring from absence | No test restored with a file of the purge out of reach |
| A restore fell back from a mend that lacked a file to the purged rows, on a node that had been away | Any earlier mend would do | A fallback that is less safe | The same |
| A roll from before the backup made a finished purge again, and took rewritten rows | The latest roll within reach was taken for the latest | The same | The test of a returning node left the latest roll in reach |
| A backup that a purge waited for restored with the purged rows | The list was kept only for backups whose files had a known owner | Two lists of doubtful backups | The tests released that backup, and never restored it |
| A released backup restored with purged rows, from a node that was away | Nothing outlasted the purge's list | A leak that was documented instead of avoided | The test of a returning node restored the kept backup |
| A copy, a link or joined shards doubled a folder's rows | Copies were known only by equal names | A list of names in place of a rule | The tests' copies had their original's name |

And what the manual had only described:

| Fault | Cause | Kind | Why the tests missed it |
|---|---|---|---|
| After a restore, a purge said `done` while an absent node held the rows | The new catalog knew only the nodes that had joined it | silence taken for absence | every test restored with all nodes up: the helper that loses the catalog starts them |
| A restore followed an earlier roll, and purged rows came back | Nothing said whose disks were missing, and a damaged roll was passed over | the same | they hid every roll, or left one from before the backup |
| A restore that another had overtaken reported success, and revived tokens | Its compares failed unseen, and the tokens had none | a result that nobody read | no test ran two at once |
| With very many unfinished purges, none could go on | The roll read them in one reply | a table with no limit | they had a few |
| `a_old.parquet` beside `a.parquet` was read as more points | Versions were known only by a list of words | a list in place of a rule | their names came from that list |
| IDs in an array's first column became a dimension, with a note | CSV had the refusal, and arrays had not | a rule for one format | a test asserted the note |

Requests, upgrades and checks:

| Fault | Cause | Kind | Why the tests missed it |
|---|---|---|---|
| With 98% near copies, `auto` gave a number under which only copies were picked | copies were judged against the furthest tenth of a uniform sample, which were copies too, and at higher shares the sample held no other row | a figure taken from a sample that one pile can fill | the tests stopped at 83% copies |
| Under `cosine` and `rbf` a large, loose pile takes every pick, with no word | every copy's score rises with each pick, so this is the objective's optimum | arbitrary picks | they compared values with greedy's, which does the same |
| The tutorial's list for a target held 7 near copies of evaluation images, and its balanced list did not exclude that set | a filter cannot name near copies | a leak | its test looked at IDs only |
| (never released) The fault workload drew only those targets with quotas that cannot be refused | its checker took every refusal for a violation | a test narrowed to pass | it was the test |
| (never released) `make sanitize` ran 2 of the 17 parallel loops on one thread only | its tests were chosen by route, not by loop ([sanitizers.md](sanitizers.md)) | a check that cannot fail | nobody had planted a race |
| After a stop and a start under a new release, running jobs waited 120 s and were refused | A stage kept the list of nodes that it began with, and none had yet joined with its algorithm | a view that is never refreshed | it needs a job in flight, and a coordinator that is up before every node. A restart within one release keeps the nodes on record |
| Numbered columns of decimals were refused | Arrow hands decimals to NumPy as objects | a library's behaviour, assumed | decimals were tried only as attributes and in lists |
| `attributes="label"` was read as five names | a string is a sequence | the same | `columns` had the rule, and its sibling had not |

The tree. None of these was released.

| Fault | Cause | Kind | Why the tests missed it |
|---|---|---|---|
| Beside twelve piles of copies, ten picks went to second copies and none to twenty lone rows | The stand-ins missed one pile, whose rows then filled the shortlist's sample. Nothing looked again at what the picks left | a sample that one pile can fill | their piles were few, or the lone rows many |
| The check gave a cluster's only pick to another cluster, or did not see a cluster at all | It never looked at the rows of the pick that made way, and with k = 4 it drew four rows | a guess taken as a bound | each test had one lucky seed |
| The root took an offer for a cluster of rows that were merely nearest to it | The offer was credited with their whole loss | the same | the same |
| A gamma of 1e50 left a row no edge to itself, and weights of 1e-300 divided by zero | One of three functions clamped gamma; a quotient overflowed | a rule written twice | a fuzzer of degenerate requests found them |
| Memory was stated up to a quarter too low for some leaves and roots, and three times too high for scoring with many given points | Parts were left out, or counted for each finalist | an estimate that nothing compared with a measurement | they checked whole boxes at 64 dimensions |

Running tasks:

| Fault | Cause | Kind | Why the tests missed it |
|---|---|---|---|
| In a burst, a job on a few thousand rows waited 40 s for its leaves | Large jobs' leaves and searches for hubs ran in the quick lane, roots claimed cores that they did not use, and the long lane kept all the cores | An estimate that nothing checked | The board's tests were handed each task's lane, and the benchmark had one large job, with no search for hubs |
| Some mergers pulled for 3 to 5 s, where the median took 1.4 | 120 transfers into one machine lost packets, and TCP backed off | A limit for each task, where the resource is the machine's | Loopback loses no packets |
| Paces and early extra attempts gained nothing on 16 machines | They judged whole boxes, and single cores differ as much | A mechanism that was never timed | The simulation's boxes were slow as a whole |
| A frame's tasks stated up to 4.3 GB | The estimate kept a table of all pairs of cells that the fit no longer makes | An estimate that outlived its code | No test planned a frame of 8,192 cells at 256 dimensions |
| After a restore, a running client's writes were all refused for six minutes | A restore ends every ticket, and the client renewed its own only by age or after a success | A cache that no failure empties | A fault run found it, once its writers outlasted a restore |
| `--min-gain` gave a quarter of the picks that gain enough ([least-gain.md](least-gain.md)) | Past one task's memory the list ended at its first weak pick | A wrong result, described by a warning | The test asked for that prefix |
| Under `coverage`, 8,657 of 1.5M rows had no pick while 56,094 picks were idle | A full graph was thinned evenly, lone rows with the piles | Unbiased thinning of what must not be lost | No job on near copies had a k above their number |
| With about as many piles as picks, `auto` left up to half of them out ([parameters.md](parameters.md#about-as-many-piles-as-picks)) | Probes and random picks came from unlike rows, and the gap looked for was too wide | A sample that was not uniform | The tests' piles were equal and tight |
