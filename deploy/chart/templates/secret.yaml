{{- $kept := (lookup "v1" "Secret" .Release.Namespace (.Values.existingSecret | default .Release.Name)).data }}
{{- /* Only a secret with a new history makes the pods wait for a restore. With any other they would serve an empty cluster. */}}
{{- if and $kept .Values.backup.restoreFrom }}
{{- if and .Release.IsInstall (not .Values.existingSecret) }}
{{- fail (printf "a restore makes a new cluster, but the secret %s is an earlier one's: install under another name, or delete that secret and its volumes" .Release.Name) }}
{{- else if not (hasKey $kept "history") }}
{{- fail "backup.restoreFrom is for a new install, and its existingSecret needs the key history, with the microseconds since 1970" }}
{{- end }}
{{- end }}
{{- if not .Values.existingSecret }}
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "freshet.labels" . | nindent 4 }}
  annotations:
    # The volumes outlive an uninstall, and open only with this.
    helm.sh/resource-policy: keep
data:
  {{- if $kept }}
  {{- toYaml $kept | nindent 2 }}
  {{- else }}
  secret: {{ randAlphaNum 64 | b64enc }}
  password: {{ randAlphaNum 32 | b64enc }}
  {{- if .Values.backup.restoreFrom }}
  history: {{ printf "%s000000" (now | unixEpoch) | b64enc }}
  {{- end }}
  {{- end }}
{{- end }}
