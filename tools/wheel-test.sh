#!/usr/bin/env bash
# Builds the wheel, installs it outside the clone with no extras on the system's own Python, and has it run a home.
# Then it runs every role from a wheel, from a git URL and from the images' commands, and the walk-through from the first two.
set -euo pipefail
cd "$(dirname "$0")/.."
bin=$1
outside=$(mktemp -d)
trap 'rm -rf "$outside"' EXIT
mkdir "$outside/source"
tar -c --exclude='*.so' --exclude='*.egg-info' --exclude=__pycache__ pyproject.toml src | tar -x -C "$outside/source"
"$bin/uv" build --quiet --wheel --python /usr/bin/python3 --out-dir "$outside" "$outside/source"
rm -rf "$outside/source"
/usr/bin/python3 -m venv "$outside/venv"
"$outside/venv/bin/pip" install --quiet -c requirements.txt "$outside"/*.whl
# The native modules are optional to setuptools, so a wheel that lacks the proof's would build without a word.
"$outside/venv/bin/python" -c 'from hushgrid import proof; assert proof.key_of(bytes([9]) + bytes(31))'
HUSHGRID_AT_HOME="$outside/venv/bin/hushgrid" "$bin/pytest" -q tests/cli/test_joined_home.py -k from_an_invitation
"$bin/pytest" -q -n 3 --basetemp "$outside/roles" tests/deploy/every_role.py
