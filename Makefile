PYTHON ?= python3
EXTRAS ?= test
export PATH := $(CURDIR)/.venv/bin:$(CURDIR)/.tools/bin:$(PATH)

.PHONY: setup demo test lint pytest

setup: .venv/installed-$(EXTRAS)
	@command -v etcd >/dev/null || sh scripts/fetch-etcd.sh .tools/bin

.venv/bin/uv:
	$(PYTHON) -m venv .venv
	.venv/bin/pip install --quiet uv

.venv/installed-$(EXTRAS): .venv/bin/uv pyproject.toml CMakeLists.txt $(wildcard src/medoid/kernels/_native/*.cpp src/medoid/kernels/_native/*.h)
	.venv/bin/uv pip install --quiet --python .venv/bin/python --compile-bytecode --reinstall-package medoid --editable ".[$(EXTRAS)]"
	@touch $@

demo: setup
	.venv/bin/python -m bench.demo

# A linter's complaint fails this, but does not keep the tests from running.
test:
	@$(MAKE) --no-print-directory --keep-going lint pytest

lint: setup
	.venv/bin/ruff check .
	.venv/bin/ruff format --check .
	.venv/bin/mypy
	.venv/bin/lint-imports

# Most tests start real processes, so each worker gets four cores.
pytest: setup
	.venv/bin/pytest -q -n $$(( ($$(nproc) + 3) / 4 )) --dist loadfile --no-loadscope-reorder
