{{- if not .Values.existingSecret }}
{{- $kept := (lookup "v1" "Secret" .Release.Namespace .Release.Name).data }}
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
