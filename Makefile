PYTHON ?= python3
EXTRAS ?= test
PYTHONS ?= 3.11 3.12 3.13 3.14
# A test with a cluster takes a little more than a core. With too many, all slow down and idle for longer.
WORKERS ?= $(shell echo $$(( (3 * $$(nproc) + 3) / 4 )))
export PATH := $(CURDIR)/.venv/bin:$(CURDIR)/.tools/bin:$(PATH)

.PHONY: setup s3-server demo test lint pytest durations lock wheels release-checks sanitize oldest-etcd slurm-check chart-check alerts-check

setup: .venv/installed-$(EXTRAS)
	@command -v etcd >/dev/null || sh scripts/fetch-etcd.sh .tools/bin

# Without it, the tests against S3 are skipped.
s3-server:
	@command -v weed >/dev/null || sh scripts/fetch-seaweedfs.sh .tools/bin || true

.venv/bin/uv:
	$(PYTHON) -m venv .venv
	.venv/bin/pip install --quiet --constraint constraints.txt uv

.venv/installed-$(EXTRAS): .venv/bin/uv constraints.txt pyproject.toml CMakeLists.txt $(wildcard src/medoid/kernels/_native/*.cpp src/medoid/kernels/_native/*.h)
	.venv/bin/uv pip install --quiet --python .venv/bin/python --constraint constraints.txt --build-constraint constraints.txt \
		--compile-bytecode --reinstall-package medoid --editable ".[$(EXTRAS)]"
	@touch $@

# Pins every package, for every Python and platform. `make lock UPGRADE=--upgrade` moves the pins on;
# raise the floors in pyproject.toml with them.
lock: .venv/bin/uv
	.venv/bin/uv pip compile --quiet pyproject.toml --all-extras --group build --universal --python-version 3.11 \
		--no-annotate --custom-compile-command "make lock" --output-file constraints.txt $(UPGRADE)

# All that a machine with no compiler and no package index needs.
wheels: setup
	sh scripts/build-wheels.sh dist $(PYTHONS)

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

# The tests start thousands of Pythons, which may have been told not to keep what they compile.
pytest: setup s3-server
	.venv/bin/python -m compileall -q src bench tests
	.venv/bin/pytest -q -n $(WORKERS) --durations 20 $(PYTEST_FLAGS)

# The tests are dealt out by how long they took in this run. Repeat it when the run has grown a long tail.
durations: PYTEST_FLAGS += --record-durations
durations: pytest

# The catalog's client on the oldest etcd that is accepted. It needs micromamba, mamba or conda.
oldest-etcd: setup
	version=$$(.venv/bin/python -c 'from medoid.keeper.program import OLDEST; print(*OLDEST, sep=".")') && \
	{ test -x .tools/etcd-$$version/etcd || sh scripts/fetch-etcd.sh .tools/etcd-$$version $$version; } && \
	MEDOID_ETCD=$(CURDIR)/.tools/etcd-$$version/etcd .venv/bin/pytest -q tests/catalog/test_etcd.py tests/catalog/test_mirror.py

# The native loops under ThreadSanitizer, and under AddressSanitizer with UBSan.
# Together these take every route, and run every parallel loop on several threads.
SANITIZED ?= tests/kernels tests/greedy/test_graph.py tests/golden/test_subsets.py tests/golden/test_curated.py tests/tree/test_threads.py
sanitize: sanitize-thread sanitize-address
# That one case has 4.5M rows, and was not done after a quarter of an hour.
sanitize-thread: LEFT_OUT = -k 'not core-sets-and-edges'
sanitize-%: .venv/bin/uv
	sh scripts/sanitized.sh $* -m pytest -q -n $$(( ($$(nproc) + 1) / 2 )) --capture=sys --timeout=0 $(LEFT_OUT) $(SANITIZED)

# `medoid run` under a real Slurm. It needs root, and Debian's slurmctld, slurmd, slurm-client and munge.
slurm-check: setup
	sh scripts/own-network.sh .venv/bin/pytest -q --durations 0 tests/deploying/check_slurm.py

# The chart against a real API server, and its pods as processes. It needs root, and on PATH conda-forge's
# kubernetes-server, kubernetes-client and kubernetes-helm.
chart-check: setup
	sh scripts/own-network.sh .venv/bin/pytest -q --durations 0 tests/deploying/check_chart.py

# The alert rules, by Prometheus' own tool. tests/operations/test_top.py checks that their metrics exist.
alerts-check:
	@command -v promtool >/dev/null || sh scripts/fetch-promtool.sh .tools/bin
	env promtool check rules deploy/prometheus/alerts.yml
	env promtool test rules deploy/prometheus/alerts.test.yml

# Upgrades from earlier releases, the last one's examples, and installs from a fresh clone of HEAD.
release-checks: setup
	.venv/bin/pytest -q -x -rs --durations 0 tests/release/check_*.py
