# A distribution's own Python is built with optimisations that a hand-built one often lacks.
PYTHON ?= $(shell /usr/bin/python3 -c 'import tomllib; print("/usr/bin/python3")' 2>/dev/null || echo python3)
VENV ?= .venv
BIN := $(VENV)/bin
# A test on real processes often starts a whole cluster, so those workers get several cores each.
WORKERS ?= $(shell echo $$((($$(nproc) * 15 + 31) / 32)))
PROCESS_WORKERS ?= $(shell echo $$((($$(nproc) + 3) / 4)))
# Each worker would otherwise spin a thread on every core, and starve the tests whose deadlines are real.
export OPENBLAS_NUM_THREADS ?= 1
PORT ?= 8470
LINGER_S ?= 10

.PHONY: install lint known-issues ocpp-peer quick test test-tools test-in-process test-processes wheel-test demo stock-install stock-demo bench bench-all pin

NATIVE := $(wildcard src/hushgrid/proof/native/*)

install: $(VENV)/installed

# The sources are compiled too, or under PYTHONDONTWRITEBYTECODE every node would take twice as long to start.
$(VENV)/installed: pyproject.toml requirements.txt requirements-broker.txt $(NATIVE)
	tools/system-packages.sh build $(PYTHON) || echo "Going on, in case they are there under other names"
	test -x $(BIN)/pip || $(PYTHON) -m venv $(VENV)
	test -x $(BIN)/uv || $(BIN)/python -m pip install --quiet uv
	$(BIN)/uv pip install --quiet --compile-bytecode --python $(BIN)/python --reinstall-package hushgrid -r requirements.txt -e .
	$(BIN)/uv pip install --quiet --python $(BIN)/python --require-hashes -r requirements-broker.txt
	$(BIN)/python -m compileall -qq -j0 src benchmarks tools/swarm
	touch $@

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
	$(BIN)/python -m tests.known_issues --check

known-issues: install
	$(BIN)/python -m tests.known_issues

ocpp-peer:
	cd tests/devices/ocpp_peer && npm ci --ignore-scripts --no-audit --no-fund

quick: install
	$(BIN)/pytest --quick -n logical --dist worksteal

test: install test-tools
	$(MAKE) --jobs --keep-going --output-sync --no-print-directory lint test-in-process test-processes $(BESIDE)

test-tools:
	tools/system-packages.sh test
	$(MAKE) ocpp-peer || echo "Going on: the tests against that charger will be skipped"

# Most of these run in simulated time, so they give way to the others, whose deadlines are real.
test-in-process: install
	nice $(BIN)/pytest -m "not processes" -n $(WORKERS) --dist worksteal --junitxml out/$@.xml

# A file stays on one worker, which starts its shared cluster once. The longest files go first.
test-processes: install
	$(BIN)/pytest -m processes -n $(PROCESS_WORKERS) --dist loadfile --no-loadscope-reorder --junitxml out/$@.xml

wheel-test: install
	tools/wheel-test.sh $(BIN)

demo: install
	rm -rf out/demo
	$(BIN)/hushgrid scenario out/demo/scenario --homes 600 --generators 20 --intervals 6 --faults standard --price-jumps
	$(BIN)/hushgrid run out/demo/scenario --out out/demo/run --field --http 127.0.0.1:$(PORT) --linger-s $(LINGER_S)
	$(BIN)/hushgrid check out/demo/scenario out/demo/run

# As a newcomer meets them: on the system's own Python, with nothing else on the path.
stock-install stock-demo: stock-%:
	PATH=/usr/bin:/bin $(MAKE) $* PYTHON=/usr/bin/python3 VENV=out/system-venv

# One after the other, since the machine is busiest as the tests begin.
stock-demo: wheel-test

bench: install
	$(BIN)/python -m benchmarks.clearing 50k

bench-all: install
	mkdir -p out
	$(BIN)/python -m benchmarks.clearing all --save out/one-machine.jsonl

pin:
	$(BIN)/uv pip compile --quiet --no-header --no-annotate --extra dev pyproject.toml -o requirements.txt
