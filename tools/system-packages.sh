#!/usr/bin/env bash
# Installs, from Debian, those of the programs that the tests drive which are not on PATH.
set -euo pipefail
PATH=$PATH:/usr/sbin
missing=()
for need in etcd:etcd-server mosquitto:mosquitto chromium:chromium chromedriver:chromium-driver \
    promtool:prometheus tcpdump:tcpdump systemd-analyze:systemd; do
    command -v "${need%%:*}" >/dev/null || missing+=("${need##*:}")
done
[ ${#missing[@]} -gt 0 ] || exit 0
if ! command -v apt-get >/dev/null; then
    echo "The tests need these packages, or their equivalents: ${missing[*]}" >&2
    exit 1
fi
as_root=()
[ "$(id -u)" = 0 ] || as_root=(sudo)
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}"
