{{/* The labels of one component's objects. Takes (list $ COMPONENT). */}}
{{- define "splitpoint.labels" -}}
app.kubernetes.io/name: splitpoint-{{ last . }}
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
{{- end }}

{{/* What all pods' specs have. Takes (list $ COMPONENT). */}}
{{- define "splitpoint.pod" -}}
{{- $values := (first .).Values -}}
{{- $own := get $values (last .) -}}
automountServiceAccountToken: false
# Service links would put variables named SPLITPOINT_... in the environment.
enableServiceLinks: false
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
nodeSelector: {{ toJson $own.nodeSelector }}
tolerations: {{ toJson $own.tolerations }}
topologySpreadConstraints:
  {{- range $key := list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
  - topologyKey: {{ $key }}
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "splitpoint.labels" $ | nindent 8 }}
  {{- end }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* What all containers have. Takes (list $ COMPONENT). */}}
{{- define "splitpoint.container" -}}
resources: {{ toJson (get (first .).Values (last .)).resources }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The program that has the reducer. */}}
{{- define "splitpoint.reducerProgram" -}}
{{- if and .Values.reducer.args (not .Values.reducer.image) -}}
{{- fail "reducer.args needs reducer.image: the release's image has no shell to run a reducer with" -}}
{{- end -}}
image: {{ .Values.reducer.image | default .Values.image | quote }}
command: {{ toJson .Values.reducer.command }}
{{- end }}

{{/* Not empty if serve may listen beyond loopback. */}}
{{- define "splitpoint.serveIsExposed" -}}
{{- if or .Values.serve.tlsSecret .Values.serve.proxies }}true{{ end -}}
{{- end }}

{{- /* A Secret holds 1 MiB, and each node's file grows with the number of nodes. */}}
{{- define "splitpoint.secretPerNode" -}}
{{- if gt (mul (len .Values.zones) .Values.node.perZone) 15 }}true{{ end -}}
{{- end }}
