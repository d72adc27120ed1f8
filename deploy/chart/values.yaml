# Required: where you pushed the release's image, with its tag or digest.
image: ""
imagePullSecrets: []

# Required: three values of the label topology.kubernetes.io/zone.
zones: []

node:
  # The cluster's map says which nodes there are: run `splitpoint admin add` before
  # you raise this, and `splitpoint admin remove` before you lower it.
  perZone: 1
  # An upgrade can't change this or the class. To grow a volume, edit its claim.
  storage: 100Gi
  # Empty for the default class. It must bind with WaitForFirstConsumer, so that a volume lies in its pod's zone.
  storageClass: ""
  resources:
    requests: {cpu: 2, memory: 4Gi}
    limits: {memory: 4Gi}
  nodeSelector: {}
  tolerations: []

# Sweepers and serve share these, since they must replay alike.
reducer:
  # An image with /bin/sh, your reducer and splitpoint. Without it they run the stand-in reducer, kv.
  image: ""
  # The program, if you have built your own with splitpoint.Main.
  command: [splitpoint]
  # Such as [--reducer-cmd, node /app/reducer.js]
  args: []
  env: []

sweeper:
  replicas: 2
  # Such as [--webhook-format, alertmanager, --webhook, URL]
  args: []
  # Give a webhook URL that holds a secret as SPLITPOINT_WEBHOOK, with valueFrom.
  env: []
  # A sweeper sizes itself by its memory limit, which its reducer shares.
  resources:
    requests: {cpu: 2, memory: 6Gi}
    limits: {memory: 6Gi}
  nodeSelector: {}
  tolerations: []

# With neither tlsSecret nor proxies, serve listens on loopback, for `kubectl port-forward`. With either it gets a Service.
serve:
  replicas: 1
  # A Secret of the type kubernetes.io/tls. Restart serve when it is renewed.
  tlsSecret: ""
  # Addresses or networks that hold only proxies which end TLS.
  proxies: []
  # Where readers reach it. Alerts then link to their incidents.
  publicURL: ""
  # Such as [--mask-values]
  args: []
  resources:
    requests: {cpu: 500m, memory: 4Gi}
    limits: {memory: 4Gi}
  nodeSelector: {}
  tolerations: []

metrics:
  # The metrics need no credential, so only these NetworkPolicy peers reach them. Such as:
  # [{namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: monitoring}}}]
  from: []
  # For the Prometheus Operator.
  podMonitor:
    enabled: false
    labels: {}
