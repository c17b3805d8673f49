{{- $components := list "server" "controller" "etcd" }}
{{- if .Values.ingest.count }}{{ $components = append $components "ingest" }}{{ end }}
{{- range $components }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "lockstep.metadata" (list $ .) | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "lockstep.labels" (list $ .) | nindent 6 }}
{{- end }}
