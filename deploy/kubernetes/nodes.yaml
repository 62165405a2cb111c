# Gives each pod a DNS name. A log server becomes ready only after it has reached its peers by theirs.
apiVersion: v1
kind: Service
metadata: { name: livejoin }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  ports:
    - { name: http, port: 8000 }
