{{- $serve := list . "serve" -}}
{{- $isExposed := include "splitpoint.serveIsExposed" . -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-serve
  labels: {{- include "splitpoint.labels" $serve | nindent 4 }}
spec:
  replicas: {{ .Values.serve.replicas }}
  selector:
    matchLabels: {{- include "splitpoint.labels" $serve | nindent 6 }}
  template:
    metadata:
      labels: {{- include "splitpoint.labels" $serve | nindent 8 }}
    spec: {{- include "splitpoint.pod" $serve | nindent 6 }}
      # The pod's first process then reaps what a killed reducer leaves behind.
      shareProcessNamespace: true
      containers:
        - name: serve
          {{- include "splitpoint.reducerProgram" . | nindent 10 }}
          args:
            - serve
            - --cluster=/etc/splitpoint/reader.json
            - --token-file=/etc/splitpoint/token
            - --listen={{ if not $isExposed }}127.0.0.1{{ end }}:7403
            - --log-json
            {{- if .Values.serve.tlsSecret }}
            - --tls-cert=/etc/tls/tls.crt
            - --tls-key=/etc/tls/tls.key
            {{- end }}
            {{- range .Values.serve.proxies }}
            - {{ print "--proxy=" . | toJson }}
            {{- end }}
            {{- with .Values.serve.publicURL }}
            - {{ print "--public-url=" . | toJson }}
            {{- end }}
            {{- range concat .Values.reducer.args .Values.serve.args }}
            - {{ toJson . }}
            {{- end }}
          env: {{ toJson .Values.reducer.env }}
          {{- if $isExposed }}
          ports:
            - {name: pages, containerPort: 7403}
          readinessProbe:
            tcpSocket: {port: 7403}
          {{- end }}
          volumeMounts:
            - {name: credentials, mountPath: /etc/splitpoint, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            {{- if .Values.serve.tlsSecret }}
            - {name: tls, mountPath: /etc/tls, readOnly: true}
            {{- end }}
          {{- include "splitpoint.container" $serve | nindent 10 }}
      volumes:
        - name: credentials
          secret: {secretName: {{ .Release.Name }}-serve, defaultMode: 0440}
        - {name: tmp, emptyDir: {}}
        {{- with .Values.serve.tlsSecret }}
        - name: tls
          secret: {secretName: {{ quote . }}, defaultMode: 0440}
        {{- end }}
{{- if $isExposed }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-serve
  labels: {{- include "splitpoint.labels" $serve | nindent 4 }}
spec:
  selector: {{- include "splitpoint.labels" $serve | nindent 4 }}
  ports:
    - {name: pages, port: 7403}
{{- end }}
