name: hushgrid
slug: hushgrid
version: "0.4.1"
description: Lets this home's battery, car and heat pump bid in its cooperative's market
arch: [aarch64, amd64]
startup: application
boot: auto
timeout: 30
# Chargers and phones dial it, and it dials inverters and the MQTT broker.
host_network: true
webui: http://[HOST]:[PORT:8480]
map:
  - type: addon_config
    read_only: false
backup_exclude: ["*/software/releases", "*/software/downloads"]
options:
  sunspec: []
schema:
  invitation: password?
  fuse: match(^[13]x[0-9]+$)?
  sunspec: [str]
