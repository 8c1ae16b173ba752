# The Helm chart

There was no image or chart, and each new host needed a certificate made by a person.

## One secret

| Option | |
|---|---|
| One wildcard certificate | Compute-only pods have only an address, which no wildcard covers |
| cert-manager | A second operator to install |
| A coordinator that signs | etcd needs certificates before any coordinator runs |
| **Chosen:** each pod signs its own, in an init container | The secret then holds the authority's key. But every pod has the admin's token anyway, and the servers' containers do not see the key |

## Racks

| Option | |
|---|---|
| A StatefulSet for each zone | No rights are needed, but an upgrade rolls all of them at once, and so takes all three copies of some files away |
| The zone as a label of the pod | Not on by default in Kubernetes 1.34 |
| **Chosen:** an init container reads its machine's label | It takes a ClusterRole that can only get nodes. If the read fails, the pod does not start, rather than start in no rack |

Storage pods go by their DNS names. A node at a new address is not let in while its old address is silent, since it might be a copy, and a deleted pod's address is silent.

## Probes

An open port says nothing of a process that hangs, and `/ping` fails when etcd does, which would restart every coordinator in an outage. So `/alive` asks only the event loop.
`/ready` says that a node has joined or a member votes, which is what a disruption budget must wait for. It does not wait for copies to be made again on an emptied disk.

## The metric

Counting only queued tasks would fall to zero once there are enough pods, which would then be removed. `tasks_waiting` counts the running ones too.
It is zero for a job whose rows are out of reach, which more machines would not help. CPU seconds would be a better measure, but a stage's are known only once its first tasks end.
The root is one task, so the pool shrinks only after ten minutes. Those times and the two tasks for a core are guesses: no autoscaler has run.

## The check

The real API server, controllers and scheduler run in a network of their own, under the `restricted` standard. A stand-in kubelet of 130 lines gives each pod a network and mounts, runs its commands as user 7400, and reports its probes.
So the budgets are tested by real evictions, and the rack by a real service account. The twelve checks take about two minutes. No image could be built, as no base image was within reach.
