apiVersion: apps/v1
kind: StatefulSet
metadata: { name: livejoin-source }
spec:
  replicas: 2
  selector:
    matchLabels: { app.kubernetes.io/component: source }
  template:
    metadata:
      labels: { app.kubernetes.io/component: source }
    spec:
      # While a zone is down, its pods may start in the others.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: livejoin, app.kubernetes.io/component: source }
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: { app.kubernetes.io/name: livejoin, app.kubernetes.io/component: source }
      containers:
        - name: livejoin
          args: [postgres-source]
          resources:
            requests: { cpu: 1, memory: 2Gi }
          env:
            - name: LIVEJOIN_POSTGRES_URL
              valueFrom: { secretKeyRef: { name: livejoin, key: LIVEJOIN_POSTGRES_URL } }
            - name: LIVEJOIN_STATUS_TOKEN
              valueFrom: { secretKeyRef: { name: livejoin, key: LIVEJOIN_STATUS_TOKEN } }
          volumeMounts:
            - { name: app, mountPath: /app }
            - { name: data, mountPath: /data }
      volumes:
        - name: app
          configMap: { name: livejoin-app }
        # A source's disk is only a cache of the log.
        - { name: data, emptyDir: {} }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: livejoin-source }
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: { app.kubernetes.io/component: source }
