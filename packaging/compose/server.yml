# What every role's container has. See docs/guides/containers.md.
services:
  server:
    image: localhost/lanternwire:0.7.0
    restart: unless-stopped
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    ulimits: { nofile: 65536, core: 0 }
    # Memory holds keys and callers' addresses. With these two equal, none of it is swapped to a disk.
    mem_limit: ${MEMORY:-4g}
    memswap_limit: ${MEMORY:-4g}
    # A container has its own network, which starts without these.
    sysctls:
      net.ipv4.tcp_slow_start_after_idle: 0
      net.ipv4.tcp_no_metrics_save: 1
      net.ipv4.tcp_mtu_probing: 1
    environment:
      # It is not published, so only containers on the same network reach it.
      LANTERNWIRE_NODE_LISTEN_METRICS: "[::]:9402"
    # Podman ignores the image's own.
    healthcheck:
      test: [CMD, /usr/bin/lanternwire, health]
      interval: 30s
      timeout: 15s
      start_period: 10m
