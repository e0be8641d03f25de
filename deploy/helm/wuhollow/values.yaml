# See docs/reference/deployment.md. 'wuhollow member kubernetes' writes the values 'nodes' and 'gateway.secret'.

image:
  # Where you pushed the image of deploy/image/build. Required.
  repository: ""
  # A digest, such as sha256:..., takes precedence. The default tag is the chart's appVersion.
  digest: ""
  tag: ""
  pullSecrets: []

# By node name. Beside the generated keys, a node can have any key of 'peer' or 'orderer'.
nodes: {}

peer:
  # Further variables, such as WUHOLLOW_HISTORY. A value is text, or a mapping for valueFrom.
  env:
    # 40% of the default memory budget, which is 75% of the container's limit.
    WUHOLLOW_JAVA_OPTIONS: -XX:MaxRAMPercentage=30
  resources:
    requests: {cpu: "4", memory: 16Gi}
    limits: {memory: 16Gi}
  storage: {size: 200Gi, className: ""}
  # Other members connect to this service at the node's address in the network configuration.
  # TLS must pass through unterminated.
  service: {type: ClusterIP, annotations: {}}
  nodeSelector: {}
  tolerations: []

orderer:
  env:
    WUHOLLOW_JAVA_OPTIONS: -XX:MaxRAMPercentage=30
  resources:
    requests: {cpu: "2", memory: 8Gi}
    limits: {memory: 8Gi}
  storage: {size: 50Gi, className: ""}
  service: {type: ClusterIP, annotations: {}}
  nodeSelector: {}
  tolerations: []

gateway:
  replicas: 2
  port: 8080
  secret: {}
  # A secret of type kubernetes.io/tls, with a PKCS #8 key. With it the gateways serve HTTPS.
  tlsSecretName: ""
  # Addresses or CIDR ranges of the ingress controller. Required without tlsSecretName.
  trustedProxies: []
  env:
    WUHOLLOW_JAVA_OPTIONS: -XX:MaxRAMPercentage=60
  resources:
    requests: {cpu: "2", memory: 4Gi}
    limits: {memory: 4Gi}
  # For example the file of WUHOLLOW_OIDC_CONFIG and its client secret, or a PKCS #11 module and its PIN.
  extraVolumes: []
  extraVolumeMounts: []
  nodeSelector: {}
  tolerations: []

# There is an ingress to the gateways if host is set.
ingress:
  host: ""
  className: ""
  tlsSecretName: ""
  annotations: {}

# Further HOST:PORT=HOST:PORT entries. Those for the member's own nodes are derived from 'nodes'.
addressOverrides: []

# Where the platform assigns the IDs, set the three of them to null.
podSecurityContext:
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  runAsNonRoot: true
  seccompProfile: {type: RuntimeDefault}
