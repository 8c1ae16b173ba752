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

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### The pods

**This has not run on a real Kubernetes cluster, and the image has not been built.** The last section says what has been checked.

```sh
docker build -f deploy/Dockerfile -t REGISTRY/medoid:0.7.0 . && docker push REGISTRY/medoid:0.7.0
medoid certs certs
kubectl create secret generic medoid --from-file=certs
kubectl create secret generic bucket --from-literal=AWS_ACCESS_KEY_ID=... --from-literal=AWS_SECRET_ACCESS_KEY=...
helm install medoid deploy/chart --set image=REGISTRY/medoid:0.7.0,nodes.replicas=8 \
    --set 'recovery.url=s3://BUCKET/PATH,envFrom[0].secretRef.name=bucket'
```

In place of a bucket, `recovery.claim` names a ReadWriteMany claim as the recovery location.
values.yaml has all settings, and the defaults follow the sizing table. The pods need IPv4, and at least four machines.

Helm then prints `MEDOID_URL` for clients inside the Kubernetes cluster. For others, set `coordinators.serviceType=LoadBalancer`, and put its name in `coordinators.aliases`.
`kubectl port-forward service/medoid 7400` serves `https://localhost:7400`. Go on as in install.md.

| Pods | Kind | Evicted at a time |
|---|---|---|
| `etcd`: three members and a spare | StatefulSet, one on a machine | one |
| `coordinators` | StatefulSet, one on a machine, with no disk | one |
| `nodes`, which store the files | StatefulSet, one on a machine, spread over the zones | `nodes.maxUnavailable`, which is one |
| `compute`: compute-only nodes | Deployment | any number |

Each pod signs a certificate for its own name as it starts, so a new pod or machine needs no step. Only that first container sees the authority's key.
Whoever can read the secret, or start a pod in the namespace, is the cluster's admin. The pods meet the `restricted` security standard.

A storage pod's machine is its `--machine`, and that machine's zone is its `--rack`. So with three zones or more, no two copies share one. `rackLabel` names another label.
The chart has a ClusterRole to read it, and `rackLabel=""` does without both. etcd's members go to different zones if the scheduler can do so. A spare that takes a seat may share another member's zone.

A pod is ready once it has joined, and is restarted if it answers nothing for two minutes. A pod that only waits for the others is not restarted for an hour.

### Changing it

| To | Do |
|---|---|
| add storage | raise `nodes.replicas` |
| retire storage | drain the nodes of the highest pods, lower `nodes.replicas`, `medoid nodes remove` them, and delete their claims |
| give storage pods fewer cores | lower `nodes.cores`. A pod goes on running the nodes that hold files. Drain those, restart the pod once their files have been deleted, and only then remove them |
| replace a lost disk | delete the pod and its claim |
| upgrade | change `image`. The three kinds are replaced at once, a pod of each at a time, so jobs have fewer nodes of their version meanwhile |
| let the nodes read a shared folder | add it to `volumes` and `volumeMounts`, and allow it |

Changing the number of coordinators restarts every node, and changing `etcd.spares` restarts the members and the coordinators. `helm uninstall` keeps the claims and their data.

### What has been run

`make chart-check` installs the chart with Helm 4.2 on the API server, controllers and scheduler of Kubernetes 1.34. A stand-in for the kubelet runs each pod's commands as processes, with their own addresses, names, mounts and user.
It checks the picks, the racks, the probes, the disruption budgets, pods that come back at other addresses, and new pods.

These have not run: a real kubelet, cluster DNS, Services and network plugins; storage drivers and memory limits; the autoscaler with its adapter; and an upgrade of the image.
The Dockerfile's install commands have run on Debian 12, outside a container.
