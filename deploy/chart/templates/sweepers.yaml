{{- $sweeper := list . "sweeper" -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-sweeper
  labels: {{- include "splitpoint.labels" $sweeper | nindent 4 }}
spec:
  replicas: {{ .Values.sweeper.replicas }}
  # Sweepers that run together must have the same release and flags.
  strategy: {type: Recreate}
  selector:
    matchLabels: {{- include "splitpoint.labels" $sweeper | nindent 6 }}
  template:
    metadata:
      labels: {{- include "splitpoint.labels" $sweeper | nindent 8 }}
    spec: {{- include "splitpoint.pod" $sweeper | nindent 6 }}
      # The pod's first process then reaps what a killed reducer leaves behind.
      shareProcessNamespace: true
      containers:
        - name: sweeper
          {{- include "splitpoint.reducerProgram" . | nindent 10 }}
          args:
            - sweeper
            - --cluster=/etc/splitpoint/sweeper.json
            - --metrics=:7402
            - --log-json
            {{- with .Values.serve.publicURL }}
            - {{ print "--link=" . | toJson }}
            {{- end }}
            {{- range concat .Values.reducer.args .Values.sweeper.args }}
            - {{ toJson . }}
            {{- end }}
          env: {{ concat .Values.reducer.env .Values.sweeper.env | default list | toJson }}
          ports:
            - {name: metrics, containerPort: 7402}
          # Not /readyz, by which one room that the reducer fails on would fail a whole rollout.
          readinessProbe:
            tcpSocket: {port: 7402}
          volumeMounts:
            - {name: credentials, mountPath: /etc/splitpoint, readOnly: true}
            - {name: tmp, mountPath: /tmp}
          {{- include "splitpoint.container" $sweeper | nindent 10 }}
      volumes:
        - name: credentials
          secret: {secretName: {{ .Release.Name }}-sweeper, defaultMode: 0440}
        - {name: tmp, emptyDir: {}}
