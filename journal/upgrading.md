# Upgrading a running cluster

## The problem

The docs promised that jobs go on while machines are upgraded one at a time. `tests/golden` showed that old files and records open, but no
process of 0.1.0 had ever run beside one of 0.2.0. `tests/release` now builds 0.1.0 from git and upgrades it under the fault tests' workload.

Old and new clients must write to the same collections on one clock, or the checker cannot order their writes. Running 0.1.0's own workload
beside the new one would have kept them apart, and its history does not say which algorithm gave a result. So one recorder drives both, and
reaches the old package through a small bridge to its interpreter. The bridge also replays each result of algorithm 1 in process. That is the
test that no job mixes versions: a mixed job would give neither release's bits.

## What the first run found

No row was lost, but 3 of about 170 jobs failed, each in another way.

| Failure | Cause | Now |
|---|---|---|
| `Not Found: POST /rpc/tasks.run` | An old coordinator reached a node in the half second before it read the node's new version. Its driver takes a 404 for the request's fault | An unknown internal call is a 503, and the old driver tries another node |
| "accepted under algorithm 2, which is gone" | Recording a job and claiming it were two transactions. Between them any coordinator may adopt it, and an old one adopts it only to refuse it | They are one |
| "accepted under algorithm 1, which is gone" | A new coordinator adopted an old job | It runs the job under its own algorithm and a new digest |

For the last, leaving the job to an old coordinator would keep its version, but the last old one to stop leaves jobs that nobody takes.
Starting over is safe even if a paused old driver wakes: it stores its result only where none is, and only one can end the record.

## What the second run found

It added imports, drops, listings and large writes, and ran on cores that other work had filled.

- A new coordinator lost its lease, and an old one adopted and refused its job. We had seen this case and judged it too rare to mend, since it seemed
  to need a crash during the upgrade. Load is enough. Hiding jobs from old coordinators would take a second set of claims. Instead, while any is
  known, a job is *stored* as one of algorithm 1, with a digest that no request has. Whoever adopts it can then run it, and its result says who did.
- Old coordinators listed snapshots that a new one had deleted, 4 times: the new release only marks a snapshot that results still name.
  It now removes the record while any old coordinator is known.

## Notes that became checks

The changelog asked operators to finish the upgrade before purging, keeping a job or using a new option, and warned that old coordinators refuse
split collections and wide schemas. But teams do not know when an upgrade runs, and splits and wide schemas need no request at all.
Coordinators now record their algorithm, as nodes did, and `coordinator/upgrade.py` refuses or puts off each of these. The refusal is a 409: on a
503 the client would turn to an old coordinator, and report that one's "unknown field".

"One machine at a time" was not enough either. Where coordinators have machines of their own, upgrading them first or last leaves some with no node
of their version. The docs now give an order, and a new coordinator in that state is not healthy.

## `auto` across two releases

0.2.0 chooses the number for `auto` when it accepts a job, and records only that. Algorithm 3 chooses another. So an adopted job had one release's
number and the other's picks: a third answer to one request. Failing every adopted job that has a number ended that, and lost 2 of 395 jobs.

| Option | Why not |
|---|---|
| Leave such jobs to an old coordinator | The last one to stop leaves jobs that nobody takes |
| Compute 0.2.0's number again, and compare | Users copy that number from a result or a refusal, and would get another than they asked for. It also keeps the old code |
| Let the number stand | The result is true to its recorded request, but not to the one that was sent |
| **Rebuild the submission, and match its digest** | Chosen: a match is proof, either way |

We had dismissed the last because the record has only the resolved request. But what resolving forgets is little: whether the snapshot was named, whether
a default was written out, null or absent, and how the filters were cut. That is at most some 25,000 spellings, and the clients' come first. Only a score's
seed has no bound, and that job is still refused. Two old jobs with one number may now differ, so an adopted job's digest includes its submission's.

Both orders of the rolling check then passed with no job refused, of 302 and 466. Each now also kills the last old coordinator under one job of each kind.

## A stop and a start

The easier upgrade then failed for both earlier releases: the jobs that were running at the kill waited 120 s on a healthy cluster, and were refused.
A coordinator adopted them before any node had joined as the new release. A stage chose among the nodes that it saw when it began, and so among none.
Restarts within one release cannot show this, since their nodes stay on record. A stage now takes in nodes that come later. Building its placement
anew would have been shorter, but forgets the load of the tasks that are queued.

## A newcomer's route

A fifth route, which answers with the first leaf's picks, took 14 lines and ran at the second try. It must be named in four places of `route.py`, and
the fourth, the union of orders, showed itself only as a decoding error in the root. The recorded answers failed in the seven cases that took it.
They know a route only by the words of its reason, so the failure was a bare `StopIteration`. docs/architecture.md now has the recipe.

## A newcomer's objective

A fourth objective, 1 / (1 + squared distance), was added by the recipe in the docs, and thrown away. With only its class and its name, a job ran
through two and three rounds with no change to greedy or the tree. But it reported a value of 23,960 where the true one was 8,464: exact scoring took
any unknown objective for cosine. That is now an error, and a test holds every named objective's native formulas to its loss. The recipe also lacked
two of the three lists of names. One list is gone. The command line keeps its own, so that it need not import NumPy to parse its options, and a test compares them.

## A result that an earlier client shows with `auto`

The first run of `roles_apart` from 0.4.0 to 0.5.0 passed its upgrade and its restores, and then the checker itself crashed, on the one result whose threshold read `auto`.
Two of its groups had thresholds of their own, and a client of 0.4.0 had read it. That is meant, so that nobody takes one number for every group's, but the changelog had not said so and the check did not know.
Our first fix blamed the earlier coordinator, and a second reader showed that it only passes the bytes on. The check now takes the number from the stored result, and only in that case.

The second run passed, with 40 faults and 991 jobs, in 21 minutes on five shared cores.

## The checker's time

We took the checker for most of that run, and looked for something quadratic in it. It was about a quarter, and four fifths of a check is running each job again in process, at 0.2 to 0.3 s each.
Replaying fewer would be looser. But one process did it all, since the bridge to the earlier release cannot be passed to a worker. Each worker now opens its own: the same history takes 76 s on five cores, for 290 CPU s.
CI's fault runs gain nothing by it, as its cores are full. Their eleven checks take 13 to 43 s each, which is 1% of its work.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### Upgrading

Finish your imports first. The upgrade abandons each unfinished import of an earlier release, keeps the rows that it wrote, and names it in `medoid status` for a week, or until `medoid imports abandon`.
A command that is still sending one fails, and says so. Running it again writes all its rows anew, also those that were changed, deleted or purged since. The changelog has the other steps.

On one box: `medoid down`, install the new release, `medoid up`.

**From 0.6.0,** take one machine at a time, while jobs and inserts go on: stop its processes, run the `pip` line of install.md
in the new `dist/`, start them, and run `medoid status --wait`.

**From 0.5.0 or earlier,** stop every process before you start any of the new release. All their data and backups open. A new coordinator that finds
such a process running ends with that message, and the old cluster goes on. Jobs, imports by the nodes and exports that were running are cancelled, so run them again.

Either way, an upgraded coordinator does not start without `--recovery URL`, which must be the same on all. If the cluster has no recovery location yet, set one up first.
With the new units, put it in the settings as `RECOVERY`. `medoid up` needs nothing.
The cluster carries its kept backups and unfinished purges into the new location by itself. Until the last coordinator has it, `status` is unhealthy, and backups and purges may have to wait.
To avoid that, restart the coordinators of 0.6.0 with the location before you upgrade.

Upgrade clients last, except the one that runs `medoid catalog backup`: upgrade it with the last node, since an earlier one refuses the new backups.

A job runs whole on one version of the algorithm, its coordinator's, and only on nodes of that version. So **upgrade about half of the
nodes, then the coordinators, then the other nodes**. A coordinator with no node of its version is not healthy, and refuses its jobs after 120 s.

The upgrade is *finished* once every coordinator and node runs this release. One that is down counts until it is back, or until `medoid nodes remove NAME` has forgotten it.

| Until the upgrade is finished | |
|---|---|
| the same request | may give either version's subset. The result's `algorithm` says which |
| a job whose coordinator stops | starts over on another, under that one's version. That includes choosing `auto` again. One that gives verdicts or has `--save-as` may exit 3 instead, and can be submitted again |
| an import, or `--save-as` | is refused by an upgraded coordinator with exit 3. Those of 0.6.0 still take them, by their own rules, and a job beside such an import needs `--partial` |
| a restore | is refused by an upgraded coordinator, which names the processes to upgrade |

From then on there is no way back, since an earlier release refuses the new files and records by name.
Its coordinator answers with an error and takes up no work, its node is not let in, and `status` names both. For 0.5.0 and earlier that holds from the first start of this release.

`make release-checks` upgrades clusters of each earlier release in these ways under load, and checks the promises.
