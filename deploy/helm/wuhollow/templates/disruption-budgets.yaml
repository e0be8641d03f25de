{{- range $role := list "peer" "orderer" "gateway" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "wuhollow.name" (list $ $role) }}
  labels: {{- include "wuhollow.labels" (list $ $role) | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "wuhollow.labels" (list $ $role) | nindent 6 }}
{{- end }}
