apiVersion: apps/v1
kind: StatefulSet
metadata: { name: livejoin-engine }
spec:
  # A multiple of the number of zones.
  replicas: 3
  selector:
    matchLabels: { app.kubernetes.io/component: engine }
  template:
    metadata:
      labels: { app.kubernetes.io/component: engine }
    spec:
      # While a zone is down, its pods may start in the others.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: livejoin, app.kubernetes.io/component: engine }
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: { app.kubernetes.io/name: livejoin, app.kubernetes.io/component: engine }
      containers:
        - name: livejoin
          args: [engine]
          resources:
            requests: { cpu: 1, memory: 2Gi }
          volumeMounts:
            - { name: data, mountPath: /data }
      volumes:
        # An engine's disk is only a cache of the log.
        - { name: data, emptyDir: {} }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: livejoin-engine }
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: { app.kubernetes.io/component: engine }
