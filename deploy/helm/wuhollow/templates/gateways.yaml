{{- $gateway := .Values.gateway }}
{{- if $gateway.replicas }}
{{- $name := include "wuhollow.name" (list $ "gateway") }}
{{- $labels := include "wuhollow.labels" (list $ "gateway") }}
{{- $scheme := ternary "HTTP" "HTTPS" (empty $gateway.tlsSecretName) }}
{{- $variables := dict "WUHOLLOW_PORT" $gateway.port "WUHOLLOW_TRUSTED_PROXIES" (join "," $gateway.trustedProxies) "WUHOLLOW_ACCESS_LOG" "-" }}
{{- /* The ingress learns of a pod's termination only after it has begun. */}}
{{- $_ := set $variables "WUHOLLOW_DRAIN_DELAY_S" 5 }}
{{- if $gateway.tlsSecretName }}
{{- $_ := set $variables "WUHOLLOW_TLS_CERTIFICATE" "/etc/wuhollow-tls/tls.crt" }}
{{- $_ := set $variables "WUHOLLOW_TLS_KEY" "/etc/wuhollow-tls/tls.key" }}
{{- else if not $gateway.trustedProxies }}
{{- fail "set gateway.trustedProxies or gateway.tlsSecretName" }}
{{- end }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: {{ lower $scheme }}, appProtocol: {{ lower $scheme }}, port: {{ $gateway.port }}, targetPort: api}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ $gateway.replicas }}
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "wuhollow.pod" (list $ "gateway" $gateway) | nindent 6 }}
      containers:
        - {{- include "wuhollow.container" (list $ "gateway" $gateway $variables) | nindent 10 }}
          ports:
            - {name: api, containerPort: {{ $gateway.port }}}
          {{- include "wuhollow.probes" (list "api" $scheme) | nindent 10 }}
          volumeMounts: {{- include "wuhollow.volumeMounts" . | nindent 12 }}
            - {name: tokens, mountPath: /var/lib/wuhollow/tokens, readOnly: true}
            {{- if $gateway.tlsSecretName }}
            - {name: tls, mountPath: /etc/wuhollow-tls, readOnly: true}
            {{- end }}
            {{- range $gateway.extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes: {{- include "wuhollow.volumes" $gateway.secret | nindent 8 }}
        - name: state
          emptyDir: {}
        # Without a list of items, so that a new token needs no restart.
        - name: tokens
          secret: {secretName: {{ quote $gateway.secret.tokensName }}, defaultMode: 0440}
        {{- with $gateway.tlsSecretName }}
        - name: tls
          secret: {secretName: {{ quote . }}, defaultMode: 0440}
        {{- end }}
        {{- range $gateway.extraVolumes }}
        - {{ toJson . }}
        {{- end }}
{{- with .Values.ingress }}
{{- if .host }}
---
apiVersion: networking.k8s.io/v1
kind: Ingress
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
  annotations: {{ toJson .annotations }}
spec:
  {{- with .className }}
  ingressClassName: {{ quote . }}
  {{- end }}
  tls:
    - hosts: [{{ quote .host }}]
      {{- with .tlsSecretName }}
      secretName: {{ quote . }}
      {{- end }}
  rules:
    - host: {{ quote .host }}
      http:
        paths:
          - path: /
            pathType: Prefix
            backend:
              service: {name: {{ $name }}, port: {number: {{ $gateway.port }}}}
{{- end }}
{{- end }}
{{- end }}
