{{- /* A pod cannot see its machine's labels, but through the API. */}}
{{- if .Values.rackLabel }}
{{- $name := printf "%s-%s-racks" .Release.Namespace .Release.Name }}
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "medoid.metadata" (list . "nodes") | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: {{ $name }}}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: {{ $name }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ .Release.Name }}-nodes, namespace: {{ quote .Release.Namespace }}}
{{- end }}
