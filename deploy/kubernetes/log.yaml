# The number of log servers is fixed for the life of the log.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: livejoin-log }
spec:
  replicas: 3
  selector:
    matchLabels: { app.kubernetes.io/component: log }
  template:
    metadata:
      labels: { app.kubernetes.io/component: log }
    spec:
      # A volume keeps its server in the zone of its first start.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app.kubernetes.io/name: livejoin, app.kubernetes.io/component: log }
      affinity:
        podAntiAffinity:
          # Two log servers on one machine would lose the majority with it.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: livejoin, app.kubernetes.io/component: log }
      containers:
        - name: livejoin
          args: [log]
          resources:
            requests: { cpu: 2, memory: 4Gi }
          env:
            - name: LIVEJOIN_SERVER_INDEX
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
            # This config map exists only during the first start.
            - name: LIVEJOIN_CREATE_LOG
              valueFrom: { configMapKeyRef: { name: livejoin-create-log, key: enabled, optional: true } }
          volumeMounts:
            - { name: data, mountPath: /data }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 50Gi }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: livejoin-log }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/component: log }
