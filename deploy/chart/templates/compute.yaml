{{- $which := list . "compute" }}{{ $own := .Values.compute }}
{{- $words := printf "%s --compute-only --name=$(POD) --cache=%dM" (include "medoid.node" $which) (mul 256 $own.memoryGi) }}
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "medoid.metadata" $which | nindent 2 }}
spec:
  {{- if not $own.maxReplicas }}
  replicas: {{ $own.replicas }}
  {{- end }}
  selector: {matchLabels: {{ include "medoid.labels" $which }}}
  template: {{- include "medoid.pod" (list . "compute" (splitList " " $words)) | indent 4 }}
{{- if $own.maxReplicas }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {{- include "medoid.metadata" $which | nindent 2 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ .Release.Name }}-compute}
  minReplicas: {{ max 1 $own.replicas }}
  maxReplicas: {{ $own.maxReplicas }}
  metrics:
    - type: External
      external:
        metric:
          name: medoid_tasks_waiting
          selector: {matchLabels: {release: {{ quote .Release.Name }}}}
        # Two tasks a core, since the storage nodes take their part too.
        target: {type: AverageValue, averageValue: "{{ mul 2 $own.cores }}"}
  behavior:
    scaleUp: {stabilizationWindowSeconds: 30}  # a short job is over before a pod has started
    scaleDown: {stabilizationWindowSeconds: 600}  # a job's root is one task, and the caches are worth keeping
{{- end }}
