{{- $members := list }}
{{- range splitList "," (include "lockstep.addresses" (list . "etcd" 2380)) }}
{{- $members = append $members (printf "%s=https://%s" (splitList "." . | first) .) }}
{{- end -}}
{{ include "lockstep.statefulSet" (list . "etcd") }}
      containers:
        - name: etcd
          {{- include "lockstep.image" . | nindent 10 }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          args:
            - etcd
            - --
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/lockstep/etcd
            - --initial-cluster={{ join "," $members }}
            - --listen-client-urls=https://0.0.0.0:2379
            - --advertise-client-urls=https://$(POD_NAME).{{ include "lockstep.podDomain" . }}:2379
            - --listen-peer-urls=https://0.0.0.0:2380
            - --initial-advertise-peer-urls=https://$(POD_NAME).{{ include "lockstep.podDomain" . }}:2380
            - --listen-metrics-urls=http://0.0.0.0:2381
            {{- range list "" "peer-" }}
            - --{{ . }}cert-file=/etc/lockstep/tls/tls.crt
            - --{{ . }}key-file=/etc/lockstep/tls/tls.key
            - --{{ . }}trusted-ca-file=/etc/lockstep/tls/ca.crt
            - --{{ . }}client-cert-auth
            {{- end }}
            # All pods share one certificate, and the check needs a current reverse DNS record.
            - --experimental-peer-skip-client-san-verification
            - --pre-vote
            - --snapshot-count=1000
          ports: [{name: http, containerPort: 2381}]
          # No liveness probe: a member without a log listens only once a quorum has added it.
          readinessProbe:
            httpGet: {path: /health, port: http}
            periodSeconds: 2
            timeoutSeconds: 2
          volumeMounts:
            - {name: data, mountPath: /var/lib/lockstep}
            - {name: tls, mountPath: /etc/lockstep/tls, readOnly: true}
          resources: {{ toJson .Values.etcd.resources }}
