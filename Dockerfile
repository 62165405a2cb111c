# One image for every role: `docker run livejoin engine`. See docs/reference/containers.md.

ARG DEBIAN_RELEASE=bookworm

FROM rust:1.95-${DEBIAN_RELEASE} AS build
WORKDIR /source
COPY . .
RUN --mount=type=cache,target=/usr/local/cargo/registry --mount=type=cache,target=/source/target \
    cargo install --locked --path crates/livejoin --target-dir target --root /usr/local

FROM debian:${DEBIAN_RELEASE}-slim
# The libc collations of the database, separated by spaces.
ARG LOCALES=en_US
# curl serves the health checks of Compose.
RUN apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates curl locales '?name(^libicu[0-9]+$)' \
    && rm -r /var/lib/apt/lists/* \
    && for name in $LOCALES; do localedef -i "$name" -f UTF-8 "$name.UTF-8" || exit; done \
    && install -d -o 10000 -g 10000 -m 700 /data
COPY --from=build /usr/local/bin/livejoin /usr/local/bin/
ENV LIVEJOIN_LISTEN=0.0.0.0:7000 \
    LIVEJOIN_HTTP_LISTEN=0.0.0.0:8000 \
    LIVEJOIN_CLIENT_LISTEN=0.0.0.0:7400 \
    LIVEJOIN_DATA_DIR=/data/livejoin \
    LIVEJOIN_APP=/app \
    LIVEJOIN_LOG_FORMAT=json
USER 10000:10000
EXPOSE 7000/tcp 7000/udp 7400 8000
ENTRYPOINT ["livejoin"]
