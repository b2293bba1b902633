apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "freshet.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector:
    {{- include "freshet.labels" . | nindent 4 }}
    app.kubernetes.io/component: gateway
  ports:
    - {name: sql, port: 6543}
    - {name: https, port: 6544}
---
# The pods' own names. They need each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "freshet.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "freshet.labels" . | nindent 4 }}
