#!/usr/bin/env bash
# The checks of the proof's C that are slow, or need more tools. Run it after `make install`, whenever that C or
# the compiler that builds a wheel changes. It takes about fifteen minutes.
#
#   tools/proof-check/run.sh [COMPILER...]      gcc and clang, if none is named
#
# On x86-64 Debian it needs: valgrind clang libclang-rt-dev gcc-aarch64-linux-gnu libc6-dev-arm64-cross qemu-user
set -euo pipefail
cd "$(dirname "$0")/../.."
[ $# -gt 0 ] || set -- gcc clang
python=${PYTHON:-.venv/bin/python}
native=src/hushgrid/proof/native
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
expected=

build() {  # COMPILER FLAG...
    "$@" -gdwarf-4 -Wall -Wno-unused-function -Werror -I $native tools/proof-check/exercise.c -o "$scratch/exercise"
}

agrees() {  # WHAT RUNNER...
    local printed
    printed=$("${@:2}" "$scratch/exercise")
    [ "$printed" = "${expected:=$printed}" ] || { echo "$1: $printed differs from $expected" >&2; exit 1; }
    echo "ok: $1"
}

for cc in "$@"; do
    "$cc" --version | sed -n 1p
    # Python's own flags have -fwrapv, and a wheel adds -O3.
    for flags in "-O3 -fwrapv" "-O3 -mavx2 -mbmi2" -O2 -Os; do
        build "$cc" $flags -DWITH_VALGRIND
        agrees "no branch or address depends on a secret, with $flags" valgrind -q --error-exitcode=1
    done
    status=0
    valgrind -q --error-exitcode=9 "$scratch/exercise" control >/dev/null 2>&1 || status=$?
    [ $status = 9 ] || { echo "valgrind missed the control's branch" >&2; exit 1; }
    echo "ok: valgrind reports the control"

    build "$cc" -O1 -fsanitize=address,undefined -fno-sanitize-recover=all
    agrees "the sanitizers find nothing"

    case $("$cc" --version) in
        *clang*) build "$cc" --target=aarch64-linux-gnu -O3 -fwrapv -static ;;
        *) build aarch64-linux-gnu-gcc -O3 -fwrapv -static ;;
    esac
    agrees "64-bit ARM gives the same results" qemu-aarch64
done

# The tests of the default suite, with more fuzzing, on a copy of the package whose module is built with gcc's sanitizers.
cp -r src/hushgrid "$scratch"
rm -f "$scratch"/hushgrid/proof/*.so
gcc -O1 -g -fsanitize=address,undefined -fno-sanitize-recover=all -shared -fPIC $native/module.c \
    -I "$("$python" -c 'import sysconfig; print(sysconfig.get_path("include"))')" -o "$scratch/hushgrid/proof/_native.so"
LD_PRELOAD=$(gcc -print-file-name=libasan.so) ASAN_OPTIONS=detect_leaks=0 PYTHONMALLOC=malloc PYTHONPATH=$scratch \
    PROOF_FUZZ_ROUNDS=100 "$python" -m pytest -q tests/proof
