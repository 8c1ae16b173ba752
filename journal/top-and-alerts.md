# `top`, the machines' metrics and the alerts

An operator could see whether the cluster was healthy, but not what it was doing: which job waits for what, whose tasks fill the cores, or which disk is nearly full.

## How a machine's figures travel

| Option | Why not, or why |
|---|---|
| Each node serves its own `/metrics` | Prometheus would need a target and the secret for each of thousands of nodes, and `top` a second path |
| In the steward's survey | It has no compute-only nodes, and its figures would have to go through etcd to the other coordinators, also while nobody watches |
| Nodes send them every few seconds | An idle cluster would pay too |
| **The coordinator asks one node of each box and disk, when it is asked itself** | Chosen. It keeps those connections warm anyway, and one path serves both users |

Only the last was built. A scrape had asked no node, and now asks each machine once. Watchers share a round, and its answers are kept for 10 ms for each call, so 8 s with 800 machines.

With 800 stand-ins on loopback, without TLS, on two cores of a busy box:

| | First round | Three later ones |
|---|---|---|
| The coordinator's CPU s, to ask | 0.70 | 0.47, 0.36, 0.42 |
| To write the 460 KB of text, in a thread | 0.09 | 0.17, 0.09, 0.08 |
| Seconds in all | 2.4 | 1.7, 1.7, 1.8 |

So a scrape every 15 s takes 3% of a core, and a node's answer 1.3 ms. The stand-ins each waited 0.2 s, as a node does that has no recent reading of its CPUs. Nothing has run on 800 real machines.

- The CPU and the memory are the host's, since other programs slow jobs too. A container's own limits do not show.
- **Wrong guess:** that an earlier release's "no such call" differs in class from an outage. Both are `Unavailable`, so during an upgrade its machines would have shown as silent. Only `Unreachable` counts now.
- A job's row has nothing of its request, which may quote rows. A team sees only its own jobs, as in `jobs list`.

## Alerts

A dead machine is no alert: among hundreds some always are, and `needs_person` says when it matters. The thresholds are judgement, and no long run has tried them.
conda-forge's `prometheus` has no `promtool`, so `make alerts-check` fetches Debian's. That cannot know whether a metric exists, so a test looks each name up in a real scrape.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### Watching

`medoid status` counts the processes, and names what is wrong: machines and processes that do not answer, missing copies,
full disks, sealing lag, etcd's alarms, the files of a lost catalog, a failing backup and a recovery location that is out of reach or has refused a write. It also notes slow and draining nodes, nodes with another algorithm version,
and the teams with most jobs. It exits 3 unless every process is up and every file has its three copies.
Past 20,000 results and manifests it reports the steward's last count of those, with its age; rows are checked afresh up to 1,024 nodes.
With more, it pings every node and takes the copies from the steward's last survey, so a damaged copy can take 20 s to show. It is not safe while other disks answer than that survey saw.
On a cluster so busy that a check takes over 8 s, the check goes on, and the next `status` reports it with its age, unless nodes have come or gone.

Among hundreds of machines some are always down, so `status` also says whether that matters:

| It says | In `--json` | Meaning |
|---|---|---|
| Healthy | `healthy`, `safe` | Every process is up, but for compute-only nodes, and every file has its copies |
| It is serving, with all data safe | `safe` | Some processes are down, and without them every file has three copies, and etcd has three votes |
| Nothing needs a person yet | neither | Copies are missing, and repair will make them; or a spare has yet to take an etcd seat |
| It needs a person | `needs_person` has the reasons | Any other problem; or a file has lacked a copy for 30 minutes; or over a quarter of the machines are down, or fewer than three are up and not draining; or one more failure would stop the cluster, as only two etcd machines or one coordinator are left |

`medoid status --safe` exits 0 in the first two cases, and with `--wait` it waits only for that. In Python and over HTTP the option is `safe`.
With three or more `--rack` labels, a file that lies in only one rack counts as lacking a copy.

The cluster cannot know of nodes that have never joined. `medoid status --wait --nodes 1000` returns once that many have, and
all is well; after `--timeout` (600 s) it exits 3. In Python it is `client.status(wait=True, nodes=1000)`, and over HTTP
`/v1/status?nodes=1000&wait=600`.

`medoid top` shows the unfinished jobs with their stages, each team's tasks, each coordinator's queue, and each machine's CPU, memory, disk and tasks. It prints once, so repeat it with `watch`.
A table has 20 rows at most, with the oldest jobs and the silent or busiest machines first. `--json`, `client.top()` and `/v1/top` give all. Only an admin sees other teams and their jobs.
CPU and memory are the whole host's, also in a container. The machines' figures may be a second old for every 100 machines.
While the catalog does not answer, no token can be checked: `top` then works only with the cluster's secret, and may lack other coordinators' jobs.

Have Prometheus scrape `/metrics` on each coordinator, with a `read` token. The request metrics are each coordinator's own.
The others describe the whole cluster, so take their `max`. A scrape asks one node of each machine and disk for the machine's figures. The rest is from the steward's last survey.
deploy/prometheus/alerts.yml has alert rules, which expect one Prometheus `job` for each cluster.

| About | Names, after `medoid_` |
|---|---|
| health | `needs_person`: alert when it stays 1. `safe` and `healthy` are as in `status` |
| processes | `processes_up`, `processes_down` (by role), `slow_processes` |
| machines, after `machine_` | `up`, `cores`, `cpus`, `cpu_seconds_total`, `memory_bytes`, `memory_available_bytes`, `tasks_running`, `tasks_waiting`; `disk_bytes`, `disk_free_bytes` (by mount) |
| data | `missing_copies`, `unreachable_files`, `files`, `stored_bytes`, `copies_on_draining_node` |
| sealing | `sealing_lag_seconds`, `unsealed_batches`, `unsealed_bytes` |
| jobs, catalog | `jobs_running` (by team), `tasks_waiting` (unfinished tasks of the jobs that this coordinator drives, so take the `sum`), `team_bytes` (by team and kind of quota), `catalog_bytes` (by member), `etcd_spares` |
| requests | `requests_total`, `request_seconds` (by route), `received_bytes_total` (by team) |
| teams, each coordinator's own | `team_requests_total` (by status), `team_request_seconds_total`, `team_jobs_total`, `team_failed_jobs_total`, `team_cpu_seconds_total`, `team_wait_seconds_total`, `team_bytes_moved_total` |

For a scheduler's probes, every process answers `GET /alive` with no token. `/ready` succeeds on a node that has joined, and on a keeper (7412) whose etcd votes or is a spare. On a coordinator use `/ping`.

`medoid usage` shows each team's ended and failed jobs, its tasks' CPU seconds and waits, and the bytes that it has moved, sent and now stores. An admin sees every team, and others their own.
It counts whole days in UTC, from `--since` days ago (30; 92 are kept). In Python it is `client.usage(since=7)`, and over HTTP `/v1/usage?since=7`.
A coordinator that is killed loses its last 5 s of these figures, and a restore loses them all.

Logs are JSON lines. A line about a job has its ID in `job`. Each request for a change gets a line from the logger `medoid.changes`, with its `team`, `collection` and `status`, unless that is 429. `MEDOID_LOG=debug` or `warning` sets the level; callers
that hang up show only at `debug`, and a traceback at any other level is a fault in medoid. A local
cluster keeps the last 2 to 4 MiB of each process's log.
