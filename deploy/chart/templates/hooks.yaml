{{/* Nodes drain before their pods go, and join once theirs are there. */}}
{{- range $job, $hooks := dict "shrink" "pre-upgrade,pre-rollback" "grow" "post-install,post-upgrade,post-rollback" }}
{{- $restores := and (eq $job "grow") $.Release.IsInstall $.Values.backup.restoreFrom }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $.Release.Name }}-{{ $job }}
  labels: {{- include "freshet.labels" $ | nindent 4 }}
  annotations:
    helm.sh/hook: {{ $hooks }}
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  # The first tries may come before the cluster has formed, or before its last pod has the new image.
  backoffLimit: {{ eq $job "grow" | ternary 100 3 }}
  template:
    metadata:
      labels: {{- include "freshet.labels" $ | nindent 8 }}
    spec:
      {{- include "freshet.pod" $ | nindent 6 }}
      restartPolicy: OnFailure
      {{- if $restores }}
      serviceAccountName: {{ $.Values.backup.serviceAccountName }}
      {{- end }}
      initContainers:
        {{- include "freshet.init" $ | nindent 8 }}
        {{- if $restores }}
        - name: restore
          {{- include "freshet.command" $ | nindent 10 }}
          args:
            - restore
            - --into-founded
            - --dir=/var/lib/freshet/cluster
            - {{ printf "--from=%s" $.Values.backup.restoreFrom | quote }}
            - --key-file=/run/freshet/key
          {{- with $.Values.backup.environmentSecret }}
          envFrom: [{secretRef: {name: {{ quote . }}}}]
          {{- end }}
        {{- end }}
        - name: apply
          {{- include "freshet.command" $ | nindent 10 }}
          args:
            - apply
            - --dir=/var/lib/freshet/cluster
            - --existing
            {{- include "freshet.wanted" $ | nindent 12 }}
            {{- if eq $job "shrink" }}
            - --only-shrink
            {{- end }}
      containers:
        - name: versions
          {{- include "freshet.command" $ | nindent 10 }}
          args:
            - versions
            - --dir=/var/lib/freshet/cluster
            {{- if and (eq $job "grow") (or $.Release.IsInstall $.Values.raiseVersion) }}
            - --raise
            {{- end }}
      volumes:
        - {name: data, emptyDir: {}}
        {{- include "freshet.volumes" (dict "root" $ "more" (and $restores $.Values.backup.keySecret)) | nindent 8 }}
{{- end }}
