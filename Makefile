# make build   builds the daemon and the extension into python/treadle, for use through .venv
# make test    checks both languages: format, lints, types, tests
# make -j test-quick  leaves out the fault tests and the simulator's seeds, for everyday work
# make test-known-issues  runs the scripts of open bugs, which must fail, and of fixed ones, which must pass; needs root
# make test-newest-python runs the tests of serialisation and of the API on NEWEST_PYTHON; needs micromamba
# make test-ray-libraries runs one short case of each of Ray's own libraries, in an environment that has Ray's wheel
# make demo    runs the main job on a few local nodes
# make docs    builds the documents as a site, in site/
# make check-promises  deals faults to CLUSTERS clusters of NODES for DURATION, from SEED, and checks what their clients saw
# make soak    runs jobs on a small cluster for MINUTES, and fails if memory, descriptors or the cost of a job grow
# make fuzz    feeds mutated inputs to every decoder for MINUTES
# make check-attacks   attacks real nodes without the key; needs root
# make check-libraries runs Ray's own libraries, Modin, Daft and Prefect, in environments of their own
# make check-wheel     installs a wheel into a clean environment, and runs the quick start from it
# make check-versions  builds the commit OLDER, and checks that it and this build refuse each other
# make format  rewrites what the format checks would refuse

PYTHON ?= python3
NEWEST_PYTHON ?= 3.15
# `quick` is optimised and incremental. Measure with PROFILE=release, which is what a wheel holds.
PROFILE ?= quick
# A test starts several nodes and their workers, but mostly waits for them.
TEST_JOBS ?= $(shell echo $$(( $$(nproc) < 8 ? 2 : $$(nproc) * 9 / 16 )))
FEW_JOBS = $(shell echo $$(( ($(TEST_JOBS) + 3) / 4 )))
NODES ?= 5
CLUSTERS ?= $(if $(filter 5,$(NODES)),3,1)
DURATION ?= 540
LARGE_MACHINE ?= 3
SEED ?= 1
MINUTES ?= 60
OLDER ?= 73a7cff

BIN := .venv/bin
BUILT := $(or $(CARGO_TARGET_DIR),target)/$(PROFILE)
PYTEST = $(BIN)/pytest --dist worksteal --numprocesses
# Under `make -j` the stages run side by side. Those that only compute give way to those that wait on real clocks, and
# those that flood the machine have it to themselves.
SHARING := flock --close --shared .venv
COMPUTING := $(SHARING) nice -n 19
ALONE := flock --close --exclusive .venv

.PHONY: build test test-quick lint test-rust test-python test-newest-python test-known-issues test-ray-libraries check-promises check-attacks check-libraries check-wheel check-versions soak fuzz demo docs format clean

build: $(BIN)/treadle
	cargo build --profile $(PROFILE) --package treadle-node --package treadle-py --package treadle-alloc
	install -CD $(BUILT)/treadle python/treadle/bin/treadle
	install -C $(BUILT)/libtreadle_alloc.so python/treadle/bin/
	install -C $(BUILT)/lib_native.so python/treadle/_native.abi3.so

$(BIN)/treadle: pyproject.toml packaging/develop.py
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/python packaging/develop.py

test: lint docs test-rust test-python

test-quick: lint
	$(COMPUTING) cargo test --profile checked --workspace --exclude treadle-py --exclude treadle-sim
	$(SHARING) $(PYTEST) $(TEST_JOBS) --ignore tests/faults -m "not disruptive and not known_issue"

lint: build
	cargo fmt --all --check
	$(COMPUTING) cargo clippy --workspace --all-targets -- --deny warnings
	$(COMPUTING) cargo check --package treadle-core
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(COMPUTING) $(BIN)/mypy
	$(BIN)/python -m mypy.stubtest treadle._native --mypy-config-file pyproject.toml

test-rust: $(BIN)/treadle
	$(COMPUTING) cargo test --no-fail-fast --profile checked --workspace --exclude treadle-py

test-python: build
	$(SHARING) $(PYTEST) $(TEST_JOBS) -m "not disruptive and not known_issue"
	$(ALONE) $(PYTEST) $$(( $(TEST_JOBS) / 4 )) -m disruptive

.venv-newest/bin/treadle: pyproject.toml packaging/develop.py
	micromamba create --quiet --yes --prefix $(CURDIR)/target/newest-python --channel conda-forge python=$(NEWEST_PYTHON)
	target/newest-python/bin/python -m venv --clear .venv-newest
	.venv-newest/bin/python packaging/develop.py

test-newest-python: private BIN := .venv-newest/bin
test-newest-python: .venv-newest/bin/treadle | build
	$(SHARING) $(PYTEST) $(FEW_JOBS) -m "not disruptive" tests/serialization tests/api

test-known-issues: build .venv-ray/bin/treadle .venv-libraries/bin/treadle
	$(SHARING) $(PYTEST) $(FEW_JOBS) -r fEX tests/known_issues tests/fixed_issues

.venv-ray/bin/treadle: pyproject.toml packaging/develop.py
	test -x .venv-ray/bin/pip || $(PYTHON) -m venv .venv-ray
	.venv-ray/bin/pip install --quiet psutil pytest pytest-timeout xgboost-cpu
	nice -n 19 .venv-ray/bin/python packaging/develop.py ray

test-ray-libraries: .venv-ray/bin/treadle | build
	PYTHONPATH=tests $(SHARING) .venv-ray/bin/pytest check/ray_libraries -m short

check-promises: build
	PYTHONPATH=tests $(BIN)/python -m check run --clusters $(CLUSTERS) --nodes $(NODES) --large-machine $(LARGE_MACHINE) --seconds $(DURATION) --seed $(SEED)

soak: build
	PYTHONPATH=tests $(BIN)/python -m check.soak run --minutes $(MINUTES) --seed $(SEED)

fuzz:
	FUZZ_SECONDS=$$(( $(MINUTES) * 60 )) cargo test --profile checked --package treadle-net --test fuzz -- --test-threads 16 --show-output

check-attacks: build .venv-ray/bin/treadle .venv-libraries/bin/treadle
	PYTHONPATH=tests $(SHARING) $(PYTEST) $(FEW_JOBS) check/attack --ignore check/attack/test_floods.py
	PYTHONPATH=tests $(ALONE) $(PYTEST) $(TEST_JOBS) check/attack/test_floods.py

.venv-libraries/bin/treadle: pyproject.toml packaging/develop.py
	test -x .venv-libraries/bin/pip || $(PYTHON) -m venv .venv-libraries
	.venv-libraries/bin/pip install --quiet psutil pytest pytest-timeout sqlalchemy
	nice -n 19 .venv-libraries/bin/python packaging/develop.py daft dask modin

check-libraries: build .venv-ray/bin/treadle .venv-libraries/bin/treadle
	PYTHONPATH=tests .venv-ray/bin/pytest check/ray_libraries
	.venv-libraries/bin/pip install --quiet flask-cors 'moto[s3]' prefect
	.venv-libraries/bin/pip install --quiet --no-deps prefect-ray
	PYTHONPATH=tests .venv-libraries/bin/pytest check/libraries

check-wheel: build
	PYTHONPATH=tests $(COMPUTING) $(BIN)/pytest check/wheel

check-versions: build
	rm -rf target/older && mkdir -p target/older
	git archive $(OLDER) | tar --extract --touch --directory target/older
	env -u CARGO_TARGET_DIR $(MAKE) --directory target/older --assume-old=$(BIN)/treadle build PROFILE=$(PROFILE)
	$(BIN)/pytest --capture=no check/versions

demo: build
	$(BIN)/python examples/demo.py

docs: $(BIN)/treadle
	$(BIN)/zensical build --strict --clean

format: $(BIN)/treadle
	cargo fmt --all
	$(BIN)/ruff check --fix-only --quiet
	$(BIN)/ruff format

clean:
	rm -rf .cache .venv .venv-libraries .venv-newest site target python/treadle/bin python/treadle/*.so
