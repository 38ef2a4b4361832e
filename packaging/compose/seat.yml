# A seat's servers. Put their folders beside this file, and on each machine start only its own:
#   docker compose -f seat.yml up -d authority
services:
  authority:
    extends: { file: server.yml, service: server }
    volumes: ["./authority:/var/lib/lanternwire"]
    ports: ["${AUTHORITY_PORT:-7440}:7440"]
    environment:
      LANTERNWIRE_NODE_LISTEN: "[::]:7440"

  witness:
    extends: { file: server.yml, service: server }
    volumes: ["./witness:/var/lib/lanternwire"]
    ports:
      - "${WITNESS_PORT:-7420}:7420"
      - "${PUBLIC_PORT:-7421}:7421"
      - "127.0.0.1:${PAGE_PORT:-7480}:7480"
    environment:
      LANTERNWIRE_NODE_LISTEN: "[::]:7420"
      LANTERNWIRE_NODE_LISTEN_PUBLIC: "[::]:7421"
      LANTERNWIRE_NODE_PAGE: "0.0.0.0:7480"

  gateway:
    extends: { file: server.yml, service: server }
    profiles: [gateway]
    volumes: ["./gateway:/var/lib/lanternwire"]
    ports: ["${GATEWAY_PORT:-443}:7443"]
    environment:
      LANTERNWIRE_NODE_LISTEN_PUBLIC: "[::]:7443"
