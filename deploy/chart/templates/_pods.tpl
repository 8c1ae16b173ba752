{{/* These take (list $ ROLE), where ROLE is a key of the values. */}}

{{- define "medoid.labels" -}}
{{- $ := first . -}}
{app.kubernetes.io/name: medoid, app.kubernetes.io/instance: {{ quote $.Release.Name }}, app.kubernetes.io/component: {{ last . }}}
{{- end }}

{{- define "medoid.metadata" -}}
name: {{ (first .).Release.Name }}-{{ last . }}
labels: {{ include "medoid.labels" . }}
{{- end }}

{{- define "medoid.domain" -}}
{{- $ := first . -}}
{{ $.Release.Name }}-{{ last . }}.{{ $.Release.Namespace }}.svc.{{ $.Values.clusterDomain }}
{{- end }}

{{/* The names of all its pods. */}}
{{- define "medoid.hosts" -}}
{{- $ := first . }}{{ $role := last . }}{{ $hosts := list }}
{{- range until (int (ternary (add 3 $.Values.etcd.spares) $.Values.coordinators.replicas (eq $role "etcd"))) }}
{{- $hosts = append $hosts (printf "%s-%s-%d.%s" $.Release.Name $role . (include "medoid.domain" (list $ $role))) }}
{{- end }}
{{- join "," $hosts }}
{{- end }}

{{- define "medoid.container" -}}
image: {{ required "image is required: build deploy/Dockerfile, and push it" (first .).Values.image | quote }}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
env:
  - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
  - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
{{- end }}

{{/* A pod's template. It takes (list $ ROLE WORDS), where WORDS follow `medoid`. */}}
{{- define "medoid.pod" -}}
{{- $ := first . }}{{ $role := index . 1 }}{{ $words := last . }}
{{- $which := list $ $role }}{{ $own := get $.Values $role }}
{{- $host := ternary "$(POD_IP)" (printf "$(POD).%s" (include "medoid.domain" $which)) (eq $role "compute") }}
{{- $port := get (dict "etcd" 7412 "coordinators" 7400 "nodes" 7500 "compute" 7500) $role }}
{{- $hasRack := and (eq $role "nodes") $.Values.rackLabel }}
{{- $reachesOut := has $role (list "coordinators" "nodes") }}
{{- $recovery := and (eq $role "coordinators") $.Values.recovery.claim }}
metadata:
  labels: {{ include "medoid.labels" $which }}
spec:
  {{- if $hasRack }}
  serviceAccountName: {{ $.Release.Name }}-nodes
  {{- end }}
  automountServiceAccountToken: {{ not (not $hasRack) }}
  enableServiceLinks: false  # a release called medoid would set MEDOID_ variables
  shareProcessNamespace: true  # so that orphans are reaped
  imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
  nodeSelector: {{ toJson $own.nodeSelector }}
  tolerations: {{ toJson $own.tolerations }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 7400
    runAsGroup: 7400
    fsGroup: 7400
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  {{- if ne $role "compute" }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector: {matchLabels: {{ include "medoid.labels" $which }}}
      {{- if and (eq $role "etcd") $.Values.rackLabel }}
      # The spread below counts the spares too, and so would let two members share a zone.
      preferredDuringSchedulingIgnoredDuringExecution:
        - weight: 100
          podAffinityTerm:
            topologyKey: {{ quote $.Values.rackLabel }}
            labelSelector:
              matchExpressions:
                - key: statefulset.kubernetes.io/pod-name
                  operator: In
                  values: [{{ range until 3 }}{{ $.Release.Name }}-etcd-{{ . }}, {{ end }}]
      {{- end }}
  {{- with $.Values.rackLabel }}
  topologySpreadConstraints:
    - topologyKey: {{ quote . }}
      maxSkew: 1
      whenUnsatisfiable: ScheduleAnyway
      labelSelector: {matchLabels: {{ include "medoid.labels" $which }}}
  {{- end }}
  {{- end }}
  initContainers:
    - name: credentials  # the only container that sees the authority's key
      {{- include "medoid.container" $which | nindent 6 }}
      command:
        - medoid
        - certs
        - --authority=/run/medoid/secret
        - /run/medoid/pod
        - {{ $host }}
        {{- if eq $role "coordinators" }}
        {{- $service := printf "%s.%s" $.Release.Name $.Release.Namespace }}
        {{- range concat (list $.Release.Name $service (printf "%s.svc" $service) (printf "%s.svc.%s" $service $.Values.clusterDomain)) $own.aliases }}
        - --alias={{ . }}
        {{- end }}
        {{- end }}
      resources: &small {requests: {cpu: 100m, memory: 256Mi}, limits: {memory: 256Mi}}
      volumeMounts:
        - {name: secret, mountPath: /run/medoid/secret, readOnly: true}
        - {name: pod, mountPath: /run/medoid/pod}
    {{- if $hasRack }}
    - name: rack
      {{- include "medoid.container" $which | nindent 6 }}
      command: [python, -m, medoid.cli.launcher.kubernetes, $(MACHINE), {{ quote $.Values.rackLabel }}, /run/medoid/pod/rack]
      resources: *small
      volumeMounts:
        - {name: pod, mountPath: /run/medoid/pod}
    {{- end }}
  containers:
    - name: medoid
      {{- include "medoid.container" $which | nindent 6 }}
      {{- if $hasRack }}
      command: [sh, -c, 'read -r rack < /run/medoid/pod/rack; exec medoid "$@" ${rack:+"--rack=$rack"}', sh]
      {{- else }}
      command: [medoid]
      {{- end }}
      args:
        {{- range concat $words (list (printf "--host=%s" $host) (printf "--credentials=/run/medoid/pod/%s" $host)) $own.options }}
        - {{ quote . }}
        {{- end }}
      ports:
        - {name: https, containerPort: {{ $port }}}
      resources:
        requests: {cpu: {{ $own.cores }}, memory: {{ $own.memoryGi }}Gi}
        limits: {memory: {{ $own.memoryGi }}Gi}
      # A node with an empty disk listens only once a coordinator has let it in.
      startupProbe: {httpGet: &alive {scheme: HTTPS, port: https, path: /alive}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 1800}
      livenessProbe: {httpGet: *alive, periodSeconds: 10, timeoutSeconds: 10, failureThreshold: 12}
      readinessProbe:
        httpGet: {scheme: HTTPS, port: https, path: {{ ternary "/ping" "/ready" (eq $role "coordinators") }}}
        periodSeconds: 5
        timeoutSeconds: 5
      {{- if $reachesOut }}
      envFrom: {{ toJson $.Values.envFrom }}
      {{- end }}
      volumeMounts:
        - {name: pod, mountPath: /run/medoid/pod, readOnly: true}
        - {name: tmp, mountPath: /tmp}
        {{- if ne $role "coordinators" }}
        - {name: data, mountPath: /var/lib/medoid}
        {{- else if $recovery }}
        - {name: recovery, mountPath: /mnt/medoid-recovery}
        {{- end }}
        {{- range ternary $.Values.volumeMounts list $reachesOut }}
        - {{ toJson . }}
        {{- end }}
  volumes:
    - {name: secret, secret: {secretName: {{ quote $.Values.secret }}, defaultMode: 288}}
    - {name: pod, emptyDir: {medium: Memory}}
    - {name: tmp, emptyDir: {}}
    {{- if eq $role "compute" }}
    - {name: data, emptyDir: {}}
    {{- else if $recovery }}
    - {name: recovery, persistentVolumeClaim: {claimName: {{ quote $recovery }}}}
    {{- end }}
    {{- range ternary $.Values.volumes list $reachesOut }}
    - {{ toJson . }}
    {{- end }}
{{- end }}

{{/* The words of `medoid node`. Tasks get half of the memory, as on a machine of their own. */}}
{{- define "medoid.node" -}}
{{- $ := first . }}{{ $own := get $.Values (last .) -}}
node --coordinators={{ include "medoid.hosts" (list $ "coordinators") }} --data-dir=/var/lib/medoid/nodes --machine=$(MACHINE) --count={{ $own.cores }} --cores={{ $own.cores }} --memory={{ mul 512 $own.memoryGi }}M
{{- end }}
