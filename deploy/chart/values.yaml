# docs/operations/kubernetes.md explains these.
image:
  # Build it with deploy/Dockerfile, and push it to a registry of yours.
  repository: freshet
  # The default is the chart's version.
  tag: ""
  pullSecrets: []

# The built-in sources. They are fixed at the install.
sources: [main]
# Cluster settings, such as {moments.interval_ms: "50"}. A change restarts the pods in turn.
settings: {}
# A secret of your own with the keys "secret" and "password". Without one, the install makes one.
# For backup.restoreFrom it must be a new one, and also have "history": the microseconds since 1970.
existingSecret: ""
# A secret with tls.crt and tls.key, in PKCS#8, that gateways show their clients. Without one, each makes up a certificate.
tlsSecret: ""
# Whether an upgrade raises the cluster's version once every pod has the new image. After that there is no way back.
raiseVersion: true
# Whether an install founds a cluster. To a tool that only renders the chart, every change is an install: set it to false after the first.
found: true

# The three pods that hold the sources, the controller and the view stores.
data:
  shards: 1
  cpu: "4"
  memory: 16Gi
  disk: 100Gi
  nodeSelector: {}
  tolerations: []
worker:
  count: 3
  cpu: "4"
  memory: 16Gi
  disk: 50Gi
  nodeSelector: {}
  tolerations: []
gateway:
  count: 3
  cpu: "2"
  memory: 6Gi
  disk: 10Gi
  nodeSelector: {}
  tolerations: []

storageClass: ""
# No two data pods share a value of this label of the nodes. In one zone, use kubernetes.io/hostname.
zoneLabel: topology.kubernetes.io/zone
clusterDomain: cluster.local
service:
  type: ClusterIP
  annotations: {}

backup:
  # Such as s3://bucket/prefix. Without it no backup is taken.
  to: ""
  schedule: "0 */6 * * *"
  keep: 28
  # A secret whose key "key" encrypts the backups.
  keySecret: ""
  # A secret with AWS_REGION and whichever other variables the bucket needs.
  environmentSecret: ""
  # For a role of the cloud's, in place of access keys.
  serviceAccountName: default
  # Has the install begin from this backup, or from the latest under this prefix.
  restoreFrom: ""
