{{ include "lockstep.statefulSet" (list . "controller") }}
        - {name: data, emptyDir: {}}
      containers:
        - name: controller
          {{- include "lockstep.memberContainer" . | nindent 10 }}
          args:
            - controller
            - --grpc-port=7200
            - --http-port=7201
            - --log-port=7202
            {{- range .Values.controller.args }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: grpc, containerPort: 7200}
            - {name: http, containerPort: 7201}
          resources: {{ toJson .Values.controller.resources }}
