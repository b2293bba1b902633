{{- /* Only an install founds a cluster. It is no hook, since with --wait those run only once the pods are ready. */}}
{{- if and .Release.IsInstall .Values.found }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-found
  labels: {{- include "freshet.labels" . | nindent 4 }}
spec:
  backoffLimit: 100
  template:
    metadata:
      labels: {{- include "freshet.labels" . | nindent 8 }}
    spec:
      {{- include "freshet.pod" . | nindent 6 }}
      restartPolicy: OnFailure
      initContainers: {{- include "freshet.init" . | nindent 8 }}
      containers:
        - name: found
          {{- include "freshet.command" . | nindent 10 }}
          args: [apply, --dir=/var/lib/freshet/cluster, --new]
      volumes:
        - {name: data, emptyDir: {}}
        {{- include "freshet.volumes" (dict "root" . "more" "") | nindent 8 }}
{{- end }}
