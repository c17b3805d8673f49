{{- if .Values.ingest.count }}
{{- $ingest := .Values.ingest -}}
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "lockstep.metadata" (list . "ingest") | nindent 2 }}
spec:
  replicas: {{ $ingest.count }}
  selector:
    matchLabels: {{- include "lockstep.labels" (list . "ingest") | nindent 6 }}
  template: {{- include "lockstep.pod" (list . "ingest") | nindent 4 }}
        {{- with $ingest.configSecret }}
        - {name: config, secret: {secretName: {{ . }}, defaultMode: 288}}
        {{- end }}
      containers:
        - name: ingest
          {{- include "lockstep.image" . | nindent 10 }}
          args:
            - ingest
            - kafka
            - --brokers={{ join "," $ingest.brokers | required "ingest.brokers is required" }}
            - --topic={{ required "ingest.topic is required" $ingest.topic }}
            - --listen-host=0.0.0.0
            - --http-port=7301
            {{- if $ingest.configSecret }}
            - --config=/etc/lockstep/ingest/lockstep.toml
            {{- end }}
            {{- range $ingest.args }}
            - {{ quote . }}
            {{- end }}
          env: {{- include "lockstep.clientVariables" . | nindent 12 }}
          ports: [{name: http, containerPort: 7301}]
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 5
            failureThreshold: 6
          volumeMounts:
            {{- include "lockstep.secretMounts" . | nindent 12 }}
            {{- if $ingest.configSecret }}
            - {name: config, mountPath: /etc/lockstep/ingest, readOnly: true}
            {{- end }}
          resources: {{ toJson $ingest.resources }}
{{- end }}
