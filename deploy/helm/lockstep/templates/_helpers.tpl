{{- define "lockstep.name" -}}
{{ contains "lockstep" .Release.Name | ternary .Release.Name (printf "%s-lockstep" .Release.Name) }}
{{- end }}

{{/* The DNS suffix of every pod of the StatefulSets. */}}
{{- define "lockstep.podDomain" -}}
{{ include "lockstep.name" . }}-pods.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* Takes (list ROOT COMPONENT PORT). */}}
{{- define "lockstep.addresses" -}}
{{- $root := index . 0 }}{{ $component := index . 1 }}{{ $port := index . 2 }}
{{- range $index := until (int (get $root.Values $component).count) -}}
{{ if $index }},{{ end }}{{ include "lockstep.name" $root }}-{{ $component }}-{{ $index }}.{{ include "lockstep.podDomain" $root }}:{{ $port }}
{{- end }}
{{- end }}

{{/* Takes (list ROOT COMPONENT), as the next three do. */}}
{{- define "lockstep.labels" -}}
app.kubernetes.io/name: lockstep
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "lockstep.metadata" -}}
name: {{ include "lockstep.name" (first .) }}-{{ last . }}
labels: {{- include "lockstep.labels" . | nindent 2 }}
{{- end }}

{{/* A pod template up to its volumes, to which the caller may add. */}}
{{- define "lockstep.pod" -}}
{{- $root := first . }}{{ $values := $root.Values }}{{ $name := include "lockstep.name" $root -}}
metadata:
  labels: {{- include "lockstep.labels" . | nindent 4 }}
  annotations: {{ toJson $values.podAnnotations }}
spec:
  serviceAccountName: {{ $name }}
  automountServiceAccountToken: {{ and (eq (last .) "server") (not (empty $values.zoneLabel)) }}
  enableServiceLinks: false
  imagePullSecrets: {{ toJson $values.image.pullSecrets }}
  nodeSelector: {{ toJson $values.nodeSelector }}
  tolerations: {{ toJson $values.tolerations }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 10001
    runAsGroup: 10001
    fsGroup: 10001
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  {{- if has (last .) (list "server" "controller" "etcd") }}
  {{- with $values.zoneLabel }}
  topologySpreadConstraints:
    - topologyKey: {{ . }}
      maxSkew: 1
      whenUnsatisfiable: DoNotSchedule
      labelSelector:
        matchLabels: {{- include "lockstep.labels" $ | nindent 10 }}
  {{- end }}
  {{- if $values.spreadsOverHosts }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels: {{- include "lockstep.labels" . | nindent 14 }}
  {{- end }}
  {{- end }}
  volumes:
    - name: tls
      secret: {secretName: {{ $values.tlsSecret | default (printf "%s-tls" $name) }}, defaultMode: 288}
    - name: tokens
      secret: {secretName: {{ $values.tokenSecret | default (printf "%s-tokens" $name) }}, defaultMode: 288}
    {{- if and $values.store.claimName (has (last .) (list "server" "controller")) }}
    - name: store
      persistentVolumeClaim: {claimName: {{ $values.store.claimName }}}
    {{- end }}
{{- end }}

{{/* The pods of a StatefulSet restart one at a time, and start together. */}}
{{- define "lockstep.statefulSet" -}}
{{- $root := first . }}{{ $settings := get $root.Values (last .) -}}
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "lockstep.metadata" . | nindent 2 }}
spec:
  serviceName: {{ include "lockstep.name" $root }}-pods
  replicas: {{ $settings.count }}
  podManagementPolicy: Parallel
  minReadySeconds: {{ $root.Values.minReadySeconds }}
  selector:
    matchLabels: {{- include "lockstep.labels" . | nindent 6 }}
  {{- with $settings.diskSize }}
  persistentVolumeClaimRetentionPolicy: {whenScaled: Delete}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: {{ . }}}
        {{- with $root.Values.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
  {{- end }}
  template: {{- include "lockstep.pod" . | nindent 4 }}
{{- end }}

{{- define "lockstep.image" -}}
image: {{ required "image.repository is required" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The variables of a command, also one that `kubectl exec` runs. */}}
{{- define "lockstep.clientVariables" -}}
- {name: LOCKSTEP_CONTROLLER_ADDRESSES, value: "{{ include "lockstep.name" . }}-controller.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}:7200"}
- {name: LOCKSTEP_ROUTER_ADDRESSES, value: "{{ include "lockstep.name" . }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}:7100"}
- {name: LOCKSTEP_TLS_CA, value: /etc/lockstep/tls/ca.crt}
{{- range list "search" "write" "admin" }}
- {name: LOCKSTEP_{{ upper . }}_TOKEN_FILE, value: /etc/lockstep/tokens/{{ . }}}
{{- end }}
{{- end }}

{{- define "lockstep.secretMounts" -}}
- {name: tls, mountPath: /etc/lockstep/tls, readOnly: true}
- {name: tokens, mountPath: /etc/lockstep/tokens, readOnly: true}
{{- end }}

{{/* What the containers of servers and controllers share. No field depends on server.count. */}}
{{- define "lockstep.memberContainer" -}}
{{- if eq (empty .Values.store.uri) (empty .Values.store.claimName) }}
{{- fail "set exactly one of store.uri and store.claimName" }}
{{- end }}
{{- include "lockstep.image" . }}
{{- with .Values.store.environmentSecret }}
envFrom: [{secretRef: {name: {{ . }}}}]
{{- end }}
env:
  - name: LOCKSTEP_NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  - {name: LOCKSTEP_ADVERTISE_HOST, value: "$(LOCKSTEP_NAME).{{ include "lockstep.podDomain" . }}"}
  - {name: LOCKSTEP_LISTEN_HOST, value: 0.0.0.0}
  - {name: LOCKSTEP_DATA_DIRECTORY, value: /var/lib/lockstep/data}
  - {name: LOCKSTEP_STORE, value: {{ .Values.store.uri | default "/store" | quote }}}
  - {name: LOCKSTEP_CLUSTER_NAME, value: {{ quote .Values.clusterName }}}
  - {name: LOCKSTEP_ETCD_ENDPOINTS, value: {{ include "lockstep.addresses" (list . "etcd" 2379) | quote }}}
  - {name: LOCKSTEP_TLS_CERTIFICATE, value: /etc/lockstep/tls/tls.crt}
  - {name: LOCKSTEP_TLS_KEY, value: /etc/lockstep/tls/tls.key}
  {{- include "lockstep.clientVariables" . | nindent 2 }}
volumeMounts:
  - {name: data, mountPath: /var/lib/lockstep}
  {{- include "lockstep.secretMounts" . | nindent 2 }}
  {{- if .Values.store.claimName }}
  - {name: store, mountPath: /store}
  {{- end }}
startupProbe:
  httpGet: {path: /healthz, port: http, scheme: HTTPS}
  periodSeconds: 2
  failureThreshold: 300
livenessProbe:
  httpGet: {path: /healthz, port: http, scheme: HTTPS}
  timeoutSeconds: 5
  failureThreshold: 6
readinessProbe:
  httpGet: {path: /readyz, port: http, scheme: HTTPS}
  periodSeconds: 2
  timeoutSeconds: 2
{{- end }}
