{{- range $set := list "data" "worker" "gateway" }}
{{- $values := index $.Values $set }}
{{- $labels := printf "%s\napp.kubernetes.io/component: %s" (include "freshet.labels" $) $set }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $set }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ $values.count | default 3 | int }}
  # A new cluster needs all its voters at once. An update still takes one pod at a time.
  podManagementPolicy: Parallel
  # A node is soon ready, but its code is warm only after a while.
  minReadySeconds: 10
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "freshet.pod" $ | nindent 6 }}
      terminationGracePeriodSeconds: 30
      nodeSelector: {{ toJson $values.nodeSelector }}
      tolerations: {{ toJson $values.tolerations }}
      {{- if eq $set "data" }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ $.Values.zoneLabel }}
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      {{- else }}
      topologySpreadConstraints:
        - topologyKey: {{ $.Values.zoneLabel }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      {{- end }}
      initContainers: {{- include "freshet.init" $ | nindent 8 }}
      containers:
        - name: agent
          {{- include "freshet.container" $ | nindent 10 }}
          args:
            - agent
            - --dir=/var/lib/freshet/cluster
            - --machine=$(POD).{{ include "freshet.domain" $ }}
            - --probe-port=6542
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: FRESHET_MEMORY_MB
              valueFrom: {resourceFieldRef: {resource: limits.memory, divisor: 1Mi}}
          ports:
            - {name: probes, containerPort: 6542}
            {{- if eq $set "gateway" }}
            - {name: sql, containerPort: 6543}
            - {name: https, containerPort: 6544}
            {{- end }}
          resources:
            requests: {cpu: {{ quote $values.cpu }}, memory: {{ $values.memory }}}
            limits: {memory: {{ $values.memory }}}
          readinessProbe:
            httpGet: {path: /readyz, port: probes}
            periodSeconds: 1
            timeoutSeconds: 3
            failureThreshold: 3
          livenessProbe:
            httpGet: {path: /healthz, port: probes}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 18
      volumes: {{- include "freshet.volumes" (dict "root" $ "more" (ternary $.Values.tlsSecret "" (eq $set "gateway"))) | nindent 8 }}
  {{- if ne $set "data" }}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete, whenScaled: Delete}
  {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources: {requests: {storage: {{ $values.disk }}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $set }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
