#!/usr/bin/env bash
# Checks this checkout on a stock Debian, with that release's own Python and etcd. Run it as root.
#
#   check-on-debian.sh SUITE FOLDER [COMMAND]    for example: check-on-debian.sh trixie /var/tmp/trixie
#
# The first run builds a minimal system in FOLDER with debootstrap, from MIRROR or else from this machine's
# own apt source. Each run copies the files that git does not ignore, and runs COMMAND there: by default the
# demo, the walk-through and the tests that depend on etcd. No mount and no process outlives the run.
set -euo pipefail
PATH=$PATH:/usr/sbin
usage="usage: $0 SUITE FOLDER [COMMAND]"
suite=${1:?$usage}
root=$(realpath -m "${2:?$usage}")
tests="tests/services/test_walkthrough.py tests/etcd tests/ledger tests/transport/test_loading_keys.py"
everything="make demo PORT=8472 LINGER_S=0 && tools/system-packages.sh test && .venv/bin/pytest -n 2 $tests"
command=${3:-$everything}
cd "$(dirname "$0")/.."

own_mirror() {
    apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' 'Identifier: Packages' | sed -n 1p
}

if [ ! -e "$root/etc/debian_version" ]; then
    mirror=${MIRROR:-$(own_mirror)}
    debootstrap --variant=minbase --include=make,ca-certificates "$suite" "$root" \
        "${mirror:?apt knows no Debian mirror: run apt-get update, or set MIRROR}"
fi
if ! grep -qx "VERSION_CODENAME=$suite" "$root/etc/os-release" || [ "$root" = / ]; then
    echo "$root is not a copy of Debian $suite: name an empty folder" >&2
    exit 2
fi

# It finds and trusts package servers as this machine does, and installing a package starts no service.
cp -L /etc/resolv.conf /etc/hosts "$root/etc/"
cp -L /etc/ssl/certs/ca-certificates.crt "$root/etc/ssl/outer.crt"
printf '#!/bin/sh\nexit 101\n' | install /dev/stdin "$root/usr/sbin/policy-rc.d"

rm -rf "$root/hushgrid"
mkdir "$root/hushgrid"
git ls-files -z --cached --others --exclude-standard |
    tar --create --null --files-from - --ignore-failed-read | tar --extract --directory "$root/hushgrid"

exec unshare --mount --pid --kill-child bash -ec '
    mount --rbind /dev "$0/dev"
    mount -t proc proc "$0/proc"
    chroot "$0" env -i -C /hushgrid HOME=/root LANG=C.UTF-8 PATH=/usr/bin:/bin \
        SSL_CERT_FILE=/etc/ssl/outer.crt PIP_CERT=/etc/ssl/outer.crt bash -c "$1"
    exit' "$root" "$command"
