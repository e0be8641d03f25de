{{- range $nodeName, $overrides := .Values.nodes }}
{{- $node := mergeOverwrite (deepCopy (index $.Values $overrides.role)) $overrides }}
{{- $name := include "wuhollow.name" (list $ $nodeName) }}
{{- $labels := printf "%s\nwuhollow/node: %q" (include "wuhollow.labels" (list $ $node.role)) $nodeName }}
{{- $port := int $node.port }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
  annotations: {{ toJson $node.service.annotations }}
spec:
  type: {{ $node.service.type }}
  # Nodes become ready only by reaching each other.
  publishNotReadyAddresses: true
  {{- if ne $node.service.type "ClusterIP" }}
  # Before authentication a node limits each source address, so it must see the real one.
  externalTrafficPolicy: Local
  {{- end }}
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: tls, port: {{ $port }}, targetPort: tls}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  # A second replica would sign with the same key.
  replicas: 1
  serviceName: {{ $name }}
  # Each node is a set of its own, so an automatic update would restart all nodes at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "wuhollow.pod" (list $ $node.role $node) | nindent 6 }}
      containers:
        - {{- include "wuhollow.container" (list $ $node.role $node (dict "WUHOLLOW_LISTEN_PORT" $port "WUHOLLOW_MONITORING_PORT" (add1 $port))) | nindent 10 }}
          ports:
            - {name: tls, containerPort: {{ $port }}}
            - {name: monitoring, containerPort: {{ add1 $port }}}
          {{- include "wuhollow.probes" (list "monitoring" "HTTP") | nindent 10 }}
          volumeMounts: {{- include "wuhollow.volumeMounts" . | nindent 12 }}
      volumes: {{- include "wuhollow.volumes" $node.secret | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $node.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $node.storage.size }}}
{{- end }}
