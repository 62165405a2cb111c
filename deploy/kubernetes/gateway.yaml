apiVersion: apps/v1
kind: StatefulSet
metadata: { name: livejoin-gateway }
spec:
  # A multiple of the number of zones.
  replicas: 3
  selector:
    matchLabels: { app.kubernetes.io/component: gateway }
  template:
    metadata:
      labels: { app.kubernetes.io/component: gateway }
    spec:
      # While a zone is down, its pods may start in the others.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: livejoin, app.kubernetes.io/component: gateway }
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: { app.kubernetes.io/name: livejoin, app.kubernetes.io/component: gateway }
      containers:
        - name: livejoin
          args: [gateway]
          resources:
            requests: { cpu: 500m, memory: 256Mi }
          env:
            - name: LIVEJOIN_JWT_SECRET
              valueFrom: { secretKeyRef: { name: livejoin, key: LIVEJOIN_JWT_SECRET } }
          # The service drops this pod before its tabs are asked to move through that service.
          lifecycle:
            preStop: { exec: { command: [sleep, "5"] } }
          ports:
            - { name: clients, containerPort: 7400 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: livejoin-gateway }
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: { app.kubernetes.io/component: gateway }
---
apiVersion: v1
kind: Service
metadata: { name: livejoin-gateway }
spec:
  selector: { app.kubernetes.io/component: gateway }
  ports:
    - { name: clients, port: 7400 }
