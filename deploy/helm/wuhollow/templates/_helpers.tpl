{{/* The name of a node's or the gateways' objects. Takes (list $ suffix). */}}
{{- define "wuhollow.name" -}}
{{- $name := printf "%s-%s" (index . 0).Release.Name (index . 1) -}}
{{- /* A StatefulSet adds 11 characters to its name in a label of at most 63. */ -}}
{{- if gt (len $name) 52 }}{{ fail (printf "%s has over 52 characters; shorten the release name" $name) }}{{ end -}}
{{- $name -}}
{{- end }}

{{/* Selects the pods of one role. Takes (list $ role). */}}
{{- define "wuhollow.labels" -}}
app.kubernetes.io/name: wuhollow
app.kubernetes.io/instance: {{ (index . 0).Release.Name | quote }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{/* What all pod specifications share. Takes (list $ role settings). */}}
{{- define "wuhollow.pod" -}}
{{- $root := index . 0 }}{{ $role := index . 1 }}{{ $settings := index . 2 -}}
automountServiceAccountToken: false
{{- /* A service named wuhollow-... would define variables that the programs refuse. */}}
enableServiceLinks: false
terminationGracePeriodSeconds: 60
securityContext: {{ toJson $root.Values.podSecurityContext }}
imagePullSecrets: {{ toJson $root.Values.image.pullSecrets }}
nodeSelector: {{ toJson $settings.nodeSelector }}
tolerations: {{ toJson $settings.tolerations }}
topologySpreadConstraints:
{{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
  - topologyKey: {{ . }}
    maxSkew: 1
    {{- /* A node must be able to return to the zone of its volume while another zone is down. */}}
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "wuhollow.labels" (list $root $role) | nindent 8 }}
{{- end }}
{{- end }}

{{/* What all containers share. Takes (list $ role settings variables). */}}
{{- define "wuhollow.container" -}}
{{- $root := index . 0 }}{{ $role := index . 1 }}{{ $settings := index . 2 }}{{ $image := $root.Values.image -}}
{{- $overrides := $root.Values.addressOverrides -}}
{{- range $name, $node := $root.Values.nodes }}
{{- $service := include "wuhollow.name" (list $root $name) }}
{{- $overrides = append $overrides (printf "%s=%s:%d" $node.address $service (int $node.port)) }}
{{- end -}}
{{- $shared := dict "WUHOLLOW_CONFIG_DIR" "/etc/wuhollow" "WUHOLLOW_ADDRESS_OVERRIDES" (join "," $overrides) -}}
name: {{ $role }}
image: {{ printf "%s%s" (required "set image.repository" $image.repository) (ternary (printf ":%s" (toString ($image.tag | default $root.Chart.AppVersion))) (printf "@%s" $image.digest) (empty $image.digest)) | quote }}
args: [{{ $role }}]
resources: {{ toJson $settings.resources }}
securityContext:
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
env:
{{- range $name, $value := mergeOverwrite $shared (index . 3) $settings.env }}
  - name: {{ $name | quote }}
    {{- if kindIs "map" $value }}
    valueFrom: {{ toJson $value }}
    {{- else if kindIs "float64" $value }}
    {{- /* 'quote' alone would write a large number with an exponent. */}}
    value: {{ toJson $value | quote }}
    {{- else }}
    value: {{ $value | quote }}
    {{- end }}
{{- end }}
{{- end }}

{{/* Takes (list port scheme). */}}
{{- define "wuhollow.probes" -}}
{{- $target := printf "port: %s, scheme: %s" (index . 0) (index . 1) -}}
startupProbe:
  httpGet: {path: /health/live, {{ $target }}}
  periodSeconds: 2
  timeoutSeconds: 2
  failureThreshold: 150
livenessProbe:
  httpGet: {path: /health/live, {{ $target }}}
  periodSeconds: 10
  timeoutSeconds: 10
  failureThreshold: 6
readinessProbe:
  httpGet: {path: /health/ready, {{ $target }}}
  periodSeconds: 5
  timeoutSeconds: 5
  failureThreshold: 2
{{- end }}

{{/* Takes a generated 'secret' value. */}}
{{- define "wuhollow.volumes" -}}
{{- /* The JVM unpacks native libraries here. */ -}}
- name: temporary
  emptyDir: {}
- name: configuration
  secret:
    secretName: {{ required "pass the values.yaml of 'wuhollow member kubernetes'" .name | quote }}
    defaultMode: 0440
    items: {{ toJson .items }}
{{- end }}

{{- define "wuhollow.volumeMounts" -}}
- {name: temporary, mountPath: /tmp}
- {name: configuration, mountPath: /etc/wuhollow, readOnly: true}
- {name: state, mountPath: /var/lib/wuhollow}
{{- end }}
