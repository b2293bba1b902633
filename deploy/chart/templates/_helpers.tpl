{{- define "freshet.labels" -}}
app.kubernetes.io/name: freshet
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "freshet.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The options for a layout with so many workers and gateways. */}}
{{- define "freshet.layout" -}}
{{- $name := .root.Release.Name }}
{{- $domain := include "freshet.domain" .root -}}
- --machines={{ $name }}-data-[0-2].{{ $domain }}=source,replica,controller,store,capture
- --machines={{ $name }}-worker-[0-{{ sub .workers 1 }}].{{ $domain }}=worker
- --machines={{ $name }}-gateway-[0-{{ sub .gateways 1 }}].{{ $domain }}=gateway
- --workers={{ .workers }}
- --gateways={{ .gateways }}
- --replicas=3
{{- end }}

{{- define "freshet.wanted" -}}
{{ include "freshet.layout" (dict "root" . "workers" (int .Values.worker.count) "gateways" (int .Values.gateway.count)) }}
- --shards={{ int .Values.data.shards }}
{{- end }}

{{- define "freshet.container" -}}
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
command: [/opt/freshet/freshet]
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: data, mountPath: /var/lib/freshet}
  - {name: tmp, mountPath: /tmp}
  - {name: secrets, mountPath: /run/freshet, readOnly: true}
{{- end }}

{{- define "freshet.command" -}}
{{ include "freshet.container" . }}
resources:
  requests: {cpu: 100m, memory: 256Mi}
  limits: {memory: 2Gi}
{{- end }}

{{/*
Every pod without a cluster file writes the one that the cluster was founded with, and learns the rest from the controller.
So that file has the least layout, which no value changes.
*/}}
{{- define "freshet.init" -}}
- name: init
  {{- include "freshet.command" . | nindent 2 }}
  args:
    - init
    - --dir=/var/lib/freshet/cluster
    - --identity=/run/freshet
    - --sources={{ join "," .Values.sources }}
    {{- include "freshet.layout" (dict "root" . "workers" 2 "gateways" 2) | nindent 4 }}
    - --shards=1
    {{- if .Values.tlsSecret }}
    - --set=client_tls.certificate=/run/freshet/tls.crt
    - --set=client_tls.key=/run/freshet/tls.key
    {{- end }}
    {{- range $name, $value := .Values.settings }}
    - {{ printf "--set=%s=%s" $name $value | replace "$" "$$" | quote }}
    {{- end }}
{{- end }}

{{- define "freshet.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* The volumes that every pod has. It gets the cluster's secret, and perhaps one more. */}}
{{- define "freshet.volumes" -}}
- {name: tmp, emptyDir: {}}
- name: secrets
  projected:
    defaultMode: 0440
    sources:
      - secret:
          name: {{ .root.Values.existingSecret | default .root.Release.Name | quote }}
          {{- if .root.Values.backup.restoreFrom }}
          # Where Helm can't look at the secret, this keeps a pod from starting without a history.
          items: [{key: secret, path: secret}, {key: password, path: password}, {key: history, path: history}]
          {{- end }}
      {{- with .more }}
      - secret: {name: {{ quote . }}}
      {{- end }}
{{- end }}
