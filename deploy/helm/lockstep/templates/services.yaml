{{- $name := include "lockstep.name" . }}
{{- if gt (len $name) 40 }}{{ fail (printf "the name %s has over 40 characters; shorten the release's" $name) }}{{ end -}}
# Peers must reach a pod before it is ready.
apiVersion: v1
kind: Service
metadata: {{- include "lockstep.metadata" (list . "pods") | nindent 2 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: lockstep
    app.kubernetes.io/instance: {{ quote .Release.Name }}
{{- range $component, $port := dict "server" 7100 "controller" 7200 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}{{ if eq $component "controller" }}-controller{{ end }}
  labels: {{- include "lockstep.labels" (list $ $component) | nindent 4 }}
spec:
  selector: {{- include "lockstep.labels" (list $ $component) | nindent 4 }}
  ports:
    - {name: grpc, port: {{ $port }}}
    - {name: http, port: {{ add1 $port }}}
{{- end }}
