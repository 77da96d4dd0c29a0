# The servers of one machine. See docs/installing.md.
#
#   FOLDER=/srv/hushgrid docker compose --profile operator up -d
#
# FOLDER holds grid/ and ledger/, or this machine's part of them. NUMBER picks the nodes, from 0.
# Nodes use the machine's own network, since their addresses are signed in the directory.
name: hushgrid

x-node: &node
  build:
    context: ../..
    dockerfile: deploy/container/Containerfile
  user: ${OWNER:-1000:1000}
  network_mode: host
  restart: unless-stopped
  stop_grace_period: 30s
  init: true
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  ulimits:
    nofile: 524288
    core: 0  # a dump would hold keys

services:
  broker:
    <<: *node
    profiles: [operator]
    command: [broker, nats.conf]
    volumes: ["${FOLDER:?}/grid/nodes/broker-${NUMBER:-0}:/node"]
  coordinator:
    <<: *node
    profiles: [operator]
    command: [coordinator, node.toml]
    volumes: ["${FOLDER:?}/grid/nodes/coordinator-${NUMBER:-0}:/node"]
  ledger:
    <<: *node
    profiles: [etcd]
    command: [ledger, member, member.toml]
    volumes: ["${FOLDER:?}/ledger/member-${NUMBER:-0}:/node"]
  concentrator:
    <<: *node
    profiles: [cells]
    command: [concentrator, node.toml]
    volumes: ["${FOLDER:?}/grid/nodes/concentrator-${NUMBER:-0}:/node"]

  # Never on a machine of the operator's.
  auditor:
    <<: *node
    profiles: [board]
    command: [auditor, node.toml]
    volumes:
      - ${FOLDER:?}/grid/nodes/auditor-${NUMBER:-0}:/node
      - /dev/shm:/dev/shm  # for its note of what the log held, which must outlast a restart but be in no backup
  enrolment:
    <<: *node
    profiles: [board]
    command: [enroll, ., serve]
    volumes: ["${FOLDER:?}/grid:/node"]
