{{- with .Values.backup }}
{{- if .to }}
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ $.Release.Name }}-backup
  labels: {{- include "freshet.labels" $ | nindent 4 }}
spec:
  schedule: {{ quote .schedule }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      template:
        metadata:
          labels: {{- include "freshet.labels" $ | nindent 12 }}
        spec:
          {{- include "freshet.pod" $ | nindent 10 }}
          serviceAccountName: {{ .serviceAccountName }}
          restartPolicy: OnFailure
          initContainers: {{- include "freshet.init" $ | nindent 12 }}
          containers:
            - name: backup
              {{- include "freshet.command" $ | nindent 14 }}
              args:
                - backup
                - --dir=/var/lib/freshet/cluster
                - {{ printf "--to=%s" .to | quote }}
                - --key-file=/run/freshet/key
                - --keep={{ int .keep }}
              {{- with .environmentSecret }}
              envFrom: [{secretRef: {name: {{ quote . }}}}]
              {{- end }}
          volumes:
            - {name: data, emptyDir: {}}
            {{- include "freshet.volumes" (dict "root" $ "more" (required "backup.keySecret is needed, since backups are encrypted" .keySecret)) | nindent 12 }}
{{- end }}
{{- end }}
