#!/bin/sh
# benchmarks/machines/bundle.sh FOLDER [COMMIT]: everything that a machine needs beyond Python 3.11.
#   FOLDER/code   the commit, installed, and the command `machines`
#   FOLDER/tools  the swarm, compiled
#   FOLDER/lib    only the libraries that nodes import; rebuilt when their versions change
#   FOLDER/etcd   for the machines that keep the ledger
#   FOLDER/nats   for those that have a broker
set -eu
repo=$(git rev-parse --show-toplevel)
commit=$(git rev-parse "${2:-HEAD}")
mkdir -p "$1"
bundle=$(realpath "$1")
python=$repo/.venv/bin/python
source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT

install() { "$repo/.venv/bin/uv" pip install --quiet --python "$python" --link-mode copy --target "$@"; }
# Copying may change a file's time, and a thousand machines should not each compile it again.
compile() { "$python" -m compileall -qqf -j0 --invalidation-mode unchecked-hash "$1"; }

git -C "$repo" archive "$commit" | tar -x -C "$source"
rm -rf "$bundle/code"
install "$bundle/code" --no-deps "$source"
mkdir -p "$bundle/code/benchmarks"
cp -r "$source/benchmarks/machines" "$bundle/code/benchmarks/"
echo "$commit" > "$bundle/code/commit"
cat > "$bundle/code/machines" <<'END'
#!/bin/sh
bundle=$(dirname "$(dirname "$(realpath "$0")")")
export PYTHONPATH="$bundle/code:$bundle/lib" HUSHGRID_ETCD="$bundle/etcd/etcd"
export PATH="$bundle/nats:$PATH" PYTHONDONTWRITEBYTECODE=1 OPENBLAS_NUM_THREADS=1
exec "${PYTHON:-python3}" -P -m benchmarks.machines "$@"
END
chmod +x "$bundle/code/machines"
compile "$bundle/code"

grep -E '^(aiomqtt|cryptography|google-crc32c|greenlet|httpx|msgspec|numpy|tomli-w|tzdata|tzlocal|uvloop)==' "$source/requirements.txt" > "$source/wanted"
if ! cmp -s "$source/wanted" "$bundle/lib/wanted"; then
    rm -rf "$bundle/lib"
    install "$bundle/lib" -r "$source/wanted" -c "$source/requirements.txt"
    find "$bundle/lib" \( -name tests -o -name '*.pyi' -o -name '*.c' -o -name '*.a' \) -prune -exec rm -rf {} +
    rm "$bundle/lib/certifi/cacert.pem"  # nodes trust only their own authorities
    find "$bundle/lib/uvloop" "$bundle/lib/cryptography" -name '*.so' -exec strip --strip-unneeded {} +
    compile "$bundle/lib"
    cp "$source/wanted" "$bundle/lib/wanted"
fi

rm -rf "$bundle/tools"
mkdir "$bundle/tools"
cp -r "$source/tools/swarm" "$bundle/tools/"
PYTHONPATH="$bundle/code:$bundle/tools" "$python" -P -m swarm.build > /dev/null
compile "$bundle/tools"

mkdir -p "$bundle/etcd"
cp -up "$(command -v "${HUSHGRID_ETCD:-etcd}")" "$bundle/etcd/etcd"
mkdir -p "$bundle/nats"
cp -up "$repo/.venv/bin/nats-server" "$bundle/nats/"
echo "Bundled $commit"
du -sh "$bundle"/*
