# See docs/install.md#kubernetes.

image: ""  # Required: built from deploy/Dockerfile.
imagePullSecrets: []
secret: medoid  # Made from the folder of `medoid certs`.

# Required, one of the two. It must not fail along with the cluster.
recovery:
  url: ""  # such as s3://BUCKET/PATH
  claim: ""  # a ReadWriteMany claim

# Machines with the same value of this label are a rack. Reading it takes a ClusterRole; "" does without.
rackLabel: topology.kubernetes.io/zone
clusterDomain: cluster.local

# For coordinators and storage nodes: a bucket's keys, and folders for `medoid locations allow`.
envFrom: []
volumes: []
volumeMounts: []

etcd:
  spares: 1  # Each member and each spare needs a machine of its own.
  cores: 2
  memoryGi: 8
  disk: 20Gi
  storageClass: ""
  options: []
  nodeSelector: {}
  tolerations: []

coordinators:
  replicas: 3
  cores: 4
  memoryGi: 16
  serviceType: ClusterIP
  aliases: []  # More names for their certificates, such as a load balancer's.
  options: []
  nodeSelector: {}
  tolerations: []

nodes:
  replicas: 4  # One pod on each machine. Drain the last ones before you lower this.
  cores: 8
  memoryGi: 32
  disk: 500Gi
  storageClass: ""
  maxUnavailable: 1  # With two away, inserts go on and every file still has a copy. With three it may not.
  options: []
  nodeSelector: {}
  tolerations: []

compute:
  replicas: 0  # With maxReplicas, the least: then at least 1.
  maxReplicas: 0  # Above 0, the pool scales on medoid_tasks_waiting.
  cores: 8
  memoryGi: 32
  options: []
  nodeSelector: {}
  tolerations: []
