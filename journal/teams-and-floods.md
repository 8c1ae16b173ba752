# Shares, priorities and floods

One team's flood of large jobs, or of new collections, made other teams' small jobs seven times slower. An admin could give no team more of the cluster than another.

## Shares and priorities

On a box [the smallest job goes first](smallest-job-first.md), so both had to fit that order.

| Option | Verdict |
|---|---|
| A share divides the team's sizes | That is a priority: of two teams with equal jobs, the one with share 2 would take nearly all |
| **A share weighs the places within a lane,** and how fast the team's flood sinks | Chosen. A small job of any team still goes before a large one of a team with share 100 |
| `high` divides the job's size | Every team would soon say `high` |
| **`high` adds the job's size to the team's other jobs** | Chosen. It gains nothing over other teams, so it needs no permission |

Each coordinator knows only its own jobs. So with three, a team's priorities hold exactly only among the jobs that one drives, and a flood has three jobs at its head.

The settings come with the quota's read of each second, and cost no trip. Their table first had the prefix of the jobs' index by team, which broke the steward's count. A test now compares all prefixes.

## Floods

`python -m experiments.floods`: 8 nodes on 4 cores of a busy box, which the flooder's threads share with the cluster and the other teams' clients. Single runs.

| The flood | Other teams' median job, over that with no flood |
|---|---|
| 100 large jobs | 2.9 s over 1.6 |
| small jobs from 30 callers | 4.0 over 1.6 |
| new collections with a row each, from 100 callers | 24.7 over 1.6 |
| the same, at a limited pace | 1.5 over 0.6 |

A new collection with one row costs the cluster about 0.4 CPU s, much of it in a seal after the call has returned. So the requests' fair queue is no brake.
A team may now make 20 at once at each coordinator, and then one in 1.5 s. The client waits and tries again, so a script that makes 1,000 still works, in eight minutes. An admin's token has no limit.

The aim was at most twice. Large jobs meet it, and the other two floods reach 2.5. Those load the coordinators and etcd, which no order of tasks protects. Floods of inserts were not measured again.

**That was a wrong guess for small jobs.** Another team's root of 0.4 CPU s took 1.5 s, beside the flood's roots. Boxes give all sizes under 1 s the same niceness, and only a team's earlier jobs counted, so the first few at each coordinator never sank.
Now every other tiny job of the team adds half a second, also a later one. Side by side on a busy box, the others' median rose 3.2 and 4.7 times without that, and 1.9 and 2.2 times with it.
Counting only the earlier ones, as a second each, gave 2.6 and 3.8.
