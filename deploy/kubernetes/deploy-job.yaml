# Deploys the config map livejoin-app. Each `kubectl create -f deploy-job.yaml` is one deploy.
apiVersion: batch/v1
kind: Job
metadata: { generateName: livejoin-deploy- }
spec:
  # A delayed retry could undo a later deploy.
  backoffLimit: 0
  ttlSecondsAfterFinished: 86400
  template:
    spec:
      restartPolicy: Never
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: livejoin
          image: livejoin
          args:
            - deploy
            - --app=/app
            - --url=http://livejoin-source-0.livejoin:8000,http://livejoin-source-1.livejoin:8000
          env:
            - name: LIVEJOIN_ADMIN_TOKEN
              valueFrom: { secretKeyRef: { name: livejoin, key: LIVEJOIN_ADMIN_TOKEN } }
          volumeMounts:
            - { name: app, mountPath: /app }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
      volumes:
        - name: app
          configMap: { name: livejoin-app }
