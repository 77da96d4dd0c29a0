#!/usr/bin/env bash
# Installs from Debian what this machine lacks.
#
#   system-packages.sh build PYTHON    to make a venv of that Python, and to compile the native modules
#   system-packages.sh test            the programs that the tests drive
set -euo pipefail
PATH=$PATH:/usr/sbin
missing=()

need_program() {  # PROGRAM PACKAGE
    command -v "$1" >/dev/null || missing+=("$2")
}

if [ "${1:-test}" = build ]; then
    python=${2:-python3}
    "$python" -c 'import ensurepip' 2>/dev/null || missing+=(python3-venv)
    headers=$("$python" -c 'import sysconfig; print(sysconfig.get_path("include"))' 2>/dev/null) || true
    [ -f "$headers/Python.h" ] || missing+=(python3-dev)
    need_program cc gcc
else
    need_program etcd etcd-server
    need_program mosquitto mosquitto
    need_program ss iproute2
    need_program chromium chromium
    need_program chromedriver chromium-driver
    need_program promtool prometheus
    need_program tcpdump tcpdump
    need_program systemd-analyze systemd
    need_program faketime faketime
    need_program npm npm
    [ -f /usr/include/openssl/ssl.h ] || missing+=(libssl-dev)  # for the swarm
fi
[ ${#missing[@]} -gt 0 ] || exit 0

as_root=()
[ "$(id -u)" = 0 ] || as_root=(sudo)
echo "Installing from Debian: ${missing[*]}"
"${as_root[@]}" apt-get update -qq &&
    "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
        apt-get install -y -qq --no-install-recommends ca-certificates "${missing[@]}" &&
    exit 0
echo "Can't install them. As root, install these packages, or their equivalents: ${missing[*]}" >&2
exit 1
