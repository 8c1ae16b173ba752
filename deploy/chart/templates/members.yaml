{{- /* etcd, coordinators and storage nodes. Each keeps its name, so nobody takes it for a copy when it moves. */}}
{{- if eq (empty .Values.recovery.url) (empty .Values.recovery.claim) }}
{{- fail "set either recovery.url or recovery.claim: the cluster keeps its backups there" }}
{{- end }}
{{- $etcd := include "medoid.hosts" (list . "etcd") }}
{{- $recovery := .Values.recovery.url | default "/mnt/medoid-recovery" }}
{{- $words := dict
  "etcd" (list "etcd" (print "--members=" $etcd) "--data-dir=/var/lib/medoid/etcd")
  "coordinators" (list "coordinator" "--name=$(POD)" "--machine=$(MACHINE)" (print "--etcd=" $etcd) (print "--recovery=" $recovery))
  "nodes" (append (splitList " " (include "medoid.node" (list . "nodes"))) "--name=$(POD)") }}
{{- range $role, $command := $words }}
{{- $which := list $ $role }}{{ $own := get $.Values $role }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "medoid.metadata" $which | nindent 2 }}
spec:
  serviceName: {{ $.Release.Name }}-{{ $role }}
  replicas: {{ $own.replicas | default (add 3 $.Values.etcd.spares) }}
  podManagementPolicy: Parallel  # etcd is founded only once all its pods run
  minReadySeconds: 10
  selector: {matchLabels: {{ include "medoid.labels" $which }}}
  template: {{- include "medoid.pod" (list $ $role $command) | indent 4 }}
  {{- with $own.disk }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ . }}}}
        {{- with $own.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
  {{- end }}
---
apiVersion: v1
kind: Service
metadata: {{- include "medoid.metadata" $which | nindent 2 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true  # they must reach each other to become ready
  selector: {{ include "medoid.labels" $which }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "medoid.metadata" $which | nindent 2 }}
spec:
  maxUnavailable: {{ ternary $own.maxUnavailable 1 (eq $role "nodes") }}
  selector: {matchLabels: {{ include "medoid.labels" $which }}}
{{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "medoid.labels" (list . "coordinators") }}
spec:
  type: {{ .Values.coordinators.serviceType }}
  selector: {{ include "medoid.labels" (list . "coordinators") }}
  ports:
    - {name: https, port: 7400, targetPort: https}
