{{- /* One StatefulSet for all zones: Kubernetes would update those of several zones at once. */ -}}
{{ include "lockstep.statefulSet" (list . "server") }}
      {{- if .Values.zoneLabel }}
      initContainers:
        - name: read-zone
          {{- include "lockstep.image" . | nindent 10 }}
          command: [bash, -c, {{ .Files.Get "files/read-zone.sh" | quote }}]
          env:
            - {name: ZONE_LABEL, value: {{ quote .Values.zoneLabel }}}
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          resources: {{ toJson .Values.server.resources }}
          volumeMounts: [{name: data, mountPath: /var/lib/lockstep}]
      {{- end }}
      containers:
        - name: server
          {{- include "lockstep.memberContainer" . | nindent 10 }}
          args:
            - server
            - --grpc-port=7100
            - --http-port=7101
            - --peer-port=7102
            - --query-port=7002
            {{- if .Values.zoneLabel }}
            - --config=/var/lib/lockstep/zone.toml
            {{- end }}
            {{- range .Values.server.args }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: grpc, containerPort: 7100}
            - {name: http, containerPort: 7101}
          resources: {{ toJson .Values.server.resources }}
      terminationGracePeriodSeconds: 60
