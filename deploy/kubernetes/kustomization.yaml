# A cluster that follows a PostgreSQL database. See docs/reference/containers.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [nodes.yaml, log.yaml, source.yaml, engine.yaml, gateway.yaml]
patches:
  - path: node-patch.yaml
    target: { kind: StatefulSet }
labels:
  - pairs: { app.kubernetes.io/name: livejoin }
    includeSelectors: true
images:
  - { name: livejoin, newName: REGISTRY/livejoin, newTag: 0.1.0 }
