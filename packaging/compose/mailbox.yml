# One replica of a newsroom's mailbox. Put its folder beside this file, under the name `mailbox`:
#   MAILBOX_PORT=7430 docker compose -f mailbox.yml up -d
services:
  mailbox:
    extends: { file: server.yml, service: server }
    volumes: ["./mailbox:/var/lib/lanternwire"]
    ports: ["${MAILBOX_PORT:?set it to the port of this replica's address}:7430"]
    environment:
      LANTERNWIRE_NODE_LISTEN: "[::]:7430"
