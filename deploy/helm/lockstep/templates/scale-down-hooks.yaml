{{- /* A pod cannot tell a restart from a scale-down, so hooks drain and remove the surplus servers. */}}
{{- range $action, $phase := dict "drain" "pre" "remove" "post" }}
---
apiVersion: batch/v1
kind: Job
metadata:
  {{- include "lockstep.metadata" (list $ $action) | nindent 2 }}
  annotations:
    helm.sh/hook: {{ $phase }}-upgrade,{{ $phase }}-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 3
  template: {{- include "lockstep.pod" (list $ $action) | nindent 4 }}
      restartPolicy: Never
      containers:
        - name: {{ $action }}
          {{- include "lockstep.image" $ | nindent 10 }}
          command: [bash, -c, {{ $.Files.Get "files/scale-down.sh" | quote }}, scale-down, {{ $action }}]
          env:
            - {name: SERVER_PREFIX, value: {{ include "lockstep.name" $ }}-server-}
            - {name: SERVER_COUNT, value: {{ quote $.Values.server.count }}}
            {{- include "lockstep.clientVariables" $ | nindent 12 }}
          volumeMounts: {{- include "lockstep.secretMounts" $ | nindent 12 }}
          resources:
            requests: {cpu: 100m, memory: 128Mi}
{{- end }}
