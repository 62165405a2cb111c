# A cluster on one machine that follows a PostgreSQL database. See docs/reference/containers.md.

name: livejoin

x-node: &node
  image: livejoin
  pull_policy: never
  restart: unless-stopped
  # A node drains for up to 20 s, and an engine or a gateway for up to 160 s while it makes progress.
  stop_grace_period: 180s
  read_only: true
  cap_drop: [ALL]
  ulimits: { nofile: 65536 }
  healthcheck:
    test: [CMD, curl, --fail, --silent, "http://127.0.0.1:8000/readyz"]
    interval: 5s
    start_period: 10m

x-cluster: &cluster
  LIVEJOIN_LOG_SERVERS: log-0:7000,log-1:7000,log-2:7000
  LIVEJOIN_CLUSTER_SECRET: ${LIVEJOIN_CLUSTER_SECRET:?}
  LIVEJOIN_ADMIN_TOKEN: ${LIVEJOIN_ADMIN_TOKEN:?}
  LIVEJOIN_CREATE_LOG: ${LIVEJOIN_CREATE_LOG:-false}
  # The network is private to this machine, and ports are published only on its loopback address.
  LIVEJOIN_ALLOW_PLAINTEXT: "true"

x-source: &source
  <<: *cluster
  LIVEJOIN_POSTGRES_URL: ${LIVEJOIN_POSTGRES_URL:?}
  LIVEJOIN_STATUS_TOKEN: ${LIVEJOIN_STATUS_TOKEN:?}

x-gateway: &gateway
  <<: *cluster
  LIVEJOIN_JWT_SECRET: ${LIVEJOIN_JWT_SECRET:?}

services:
  log-0:
    <<: *node
    command: log --server-index 0 --name log-0 --advertise log-0:7000
    environment: *cluster
    volumes: ["log-0:/data"]
  log-1:
    <<: *node
    command: log --server-index 1 --name log-1 --advertise log-1:7000
    environment: *cluster
    volumes: ["log-1:/data"]
  log-2:
    <<: *node
    command: log --server-index 2 --name log-2 --advertise log-2:7000
    environment: *cluster
    volumes: ["log-2:/data"]
  source-0:
    <<: *node
    command: postgres-source --name source-0 --advertise source-0:7000
    environment: *source
    volumes: ["${LIVEJOIN_APP:?}:/app:ro", "source-0:/data"]
    ports: ["127.0.0.1:7401:8000"]
  source-1:
    <<: *node
    command: postgres-source --name source-1 --advertise source-1:7000
    environment: *source
    volumes: ["${LIVEJOIN_APP:?}:/app:ro", "source-1:/data"]
    ports: ["127.0.0.1:7402:8000"]
  # `docker compose run --rm deploy` deploys the application directory.
  deploy:
    image: livejoin
    pull_policy: never
    profiles: [tools]
    command: deploy --app /app --url http://source-0:8000,http://source-1:8000
    environment:
      LIVEJOIN_ADMIN_TOKEN: ${LIVEJOIN_ADMIN_TOKEN:?}
    volumes: ["${LIVEJOIN_APP:?}:/app:ro"]
  engine-0:
    <<: *node
    command: engine --name engine-0 --advertise engine-0:7000
    environment: *cluster
    volumes: ["engine-0:/data"]
  engine-1:
    <<: *node
    command: engine --name engine-1 --advertise engine-1:7000
    environment: *cluster
    volumes: ["engine-1:/data"]
  gateway-0:
    <<: *node
    command: gateway --name gateway-0 --advertise gateway-0:7000
    environment: *gateway
    ports: ["127.0.0.1:7400:7400"]

volumes:
  log-0:
  log-1:
  log-2:
  source-0:
  source-1:
  engine-0:
  engine-1:
