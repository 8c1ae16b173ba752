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
