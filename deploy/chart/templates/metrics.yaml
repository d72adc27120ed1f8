{{- if and .Values.metrics.podMonitor.enabled (not .Values.metrics.from) }}
{{- fail "metrics.podMonitor needs metrics.from, or the network policy would keep Prometheus out" }}
{{- end }}
{{- range $name := list "node" "sweeper" }}
{{- $labels := include "splitpoint.labels" (list $ $name) }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- $labels | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    {{- if eq $name "node" }}
    # Whoever connects here must prove a credential.
    - ports: [{port: capture}]
    {{- end }}
    {{- with $.Values.metrics.from }}
    - ports: [{port: metrics}]
      from: {{ toJson . }}
    {{- end }}
{{- if $.Values.metrics.podMonitor.enabled }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{ merge (fromYaml $labels) $.Values.metrics.podMonitor.labels | toJson }}
spec:
  # The alert rules and the dashboard go by the jobs splitpoint-node and splitpoint-sweeper.
  jobLabel: app.kubernetes.io/name
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  podMetricsEndpoints:
    - port: metrics
{{- end }}
{{- end }}
