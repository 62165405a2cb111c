# What all roles share.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: any }
spec:
  serviceName: livejoin
  podManagementPolicy: Parallel
  # The other nodes catch up before the next one restarts.
  minReadySeconds: 10
  template:
    spec:
      # Service links would define variables with the prefix LIVEJOIN_.
      enableServiceLinks: false
      automountServiceAccountToken: false
      # A node drains for up to 20 s, and an engine or a gateway for up to 160 s while it makes progress.
      terminationGracePeriodSeconds: 180
      securityContext:
        runAsNonRoot: true
        fsGroup: 10000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: livejoin
          image: livejoin
          env:
            - name: LIVEJOIN_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: LIVEJOIN_MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
            # Kubernetes 1.35 and later copy this label from the machine. Without it, all pods share the zone `zone-`.
            - name: POD_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            - name: LIVEJOIN_ZONE
              value: zone-$(POD_ZONE)
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
            - name: LIVEJOIN_ADVERTISE
              value: $(POD_IP):7000
            - name: LIVEJOIN_LOG_SERVERS
              value: livejoin-log-0.livejoin:7000,livejoin-log-1.livejoin:7000,livejoin-log-2.livejoin:7000
            # The ingress ends TLS, so tokens cross the pod network unencrypted.
            - name: LIVEJOIN_ALLOW_PLAINTEXT
              value: "true"
            - name: LIVEJOIN_CLUSTER_SECRET
              valueFrom: { secretKeyRef: { name: livejoin, key: LIVEJOIN_CLUSTER_SECRET } }
            - name: LIVEJOIN_ADMIN_TOKEN
              valueFrom: { secretKeyRef: { name: livejoin, key: LIVEJOIN_ADMIN_TOKEN } }
          ports:
            - { name: http, containerPort: 8000 }
          # A log server reads its files before it answers.
          startupProbe:
            httpGet: { path: /healthz, port: http }
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: { path: /healthz, port: http }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: http }
            periodSeconds: 2
            timeoutSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
