{{- $node := list . "node" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-node
  labels: {{- include "splitpoint.labels" $node | nindent 4 }}
spec:
  clusterIP: None
  # A node gets ready only by reaching its peers, which may not be ready either.
  publishNotReadyAddresses: true
  selector: {{- include "splitpoint.labels" $node | nindent 4 }}
  ports:
    - {name: capture, port: 7400}
---
# One budget covers all zones, since a record needs two of them.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-node
  labels: {{- include "splitpoint.labels" $node | nindent 4 }}
spec:
  # Not maxUnavailable, which counts only the StatefulSets that have a pod at that moment.
  minAvailable: {{ sub (mul (len .Values.zones) .Values.node.perZone) 1 }}
  selector:
    matchLabels: {{- include "splitpoint.labels" $node | nindent 6 }}
{{- range $zone := .Values.zones }}
{{- $name := printf "%s-%s" $.Release.Name $zone }}
{{- if gt (len $name) 52 }}
{{- fail (printf "%s is over the 52 characters that a StatefulSet's name may have: shorten the release's name" $name) }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "splitpoint.labels" $node | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-node
  replicas: {{ $.Values.node.perZone }}
  # A new cluster is ready only once all its nodes have started.
  podManagementPolicy: Parallel
  # A rolling update would restart a node in every zone at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "splitpoint.labels" $node | nindent 6 }}
      splitpoint/zone: {{ quote $zone }}
  template:
    metadata:
      labels: {{- include "splitpoint.labels" $node | nindent 8 }}
        splitpoint/zone: {{ quote $zone }}
    spec: {{- include "splitpoint.pod" $node | nindent 6 }}
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions:
                  - {key: topology.kubernetes.io/zone, operator: In, values: [{{ quote $zone }}]}
      containers:
        - name: node
          image: {{ quote $.Values.image }}
          command: [splitpoint]
          args:
            - node
            - --dir=/var/lib/splitpoint/node
            - --from=/etc/splitpoint/node.json
            - --listen=:7400
            - --metrics=:7401
            - --log-json
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          ports:
            - {name: capture, containerPort: 7400}
            - {name: metrics, containerPort: 7401}
          # There is no liveness probe: a restart mends neither a failing disk nor a long refill.
          readinessProbe:
            httpGet: {path: /readyz, port: 7401}
            timeoutSeconds: 5
          volumeMounts:
            - {name: data, mountPath: /var/lib/splitpoint}
            # A node sees only its own key.
            - {name: credentials, mountPath: /etc/splitpoint/node.json, subPathExpr: $(POD_NAME), readOnly: true}
          {{- include "splitpoint.container" $node | nindent 10 }}
      volumes:
        - name: credentials
          {{- if include "splitpoint.secretPerNode" $ }}
          projected:
            defaultMode: 0440
            sources:
              {{- range until (int $.Values.node.perZone) }}
              - secret: {name: {{ $name }}-{{ . }}}
              {{- end }}
          {{- else }}
          secret: {secretName: {{ $.Release.Name }}-node, defaultMode: 0440}
          {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.node.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $.Values.node.storage }}}
{{- end }}
