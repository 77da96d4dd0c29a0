BIN := .venv/bin
# Many tests start a cluster of their own, so each worker gets several cores.
WORKERS ?= $(shell n=$$(nproc); echo $$((n < 8 ? 2 : n / 4)))
PORT ?= 8470
LINGER_S ?= 10

.PHONY: install lint test demo bench bench-all pin

install: .venv/installed

.venv/installed: pyproject.toml requirements.txt requirements-broker.txt src/hushgrid/consensus/_rows.c
	test -x $(BIN)/python || python3 -m venv .venv
	test -x $(BIN)/uv || $(BIN)/python -m pip install --quiet uv
	$(BIN)/uv pip install --quiet --compile-bytecode --python $(BIN)/python --reinstall-package hushgrid -r requirements.txt -e .
	$(BIN)/uv pip install --quiet --python $(BIN)/python --require-hashes -r requirements-broker.txt
	touch $@

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

test: lint
	tools/system-packages.sh
	$(BIN)/pytest -n $(WORKERS)

demo: install
	rm -rf out/demo
	$(BIN)/hushgrid scenario out/demo/scenario --homes 12000 --intervals 20 --hosts 12 --faults standard --price-jumps
	$(BIN)/hushgrid run out/demo/scenario --out out/demo/run --brokers 2 --period-s 3 --http 127.0.0.1:$(PORT) --linger-s $(LINGER_S)
	$(BIN)/hushgrid check out/demo/scenario out/demo/run

bench: install
	$(BIN)/python -m benchmarks.clearing 50k

bench-all: install
	mkdir -p out
	$(BIN)/python -m benchmarks.clearing all --save out/one-machine.jsonl

pin:
	$(BIN)/uv pip compile --quiet --no-header --no-annotate --extra dev pyproject.toml -o requirements.txt
