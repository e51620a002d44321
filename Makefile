# make build   builds the daemon and the extension into python/treadle, for use through .venv
# make test    checks both languages: format, lints, types, tests
# make test-quick  leaves out the fault tests and the simulator's seeds, for everyday work
# make test-crowded  runs the Python tests with no lanes, many at once and beside the simulator, to find races
# make test-waiting  runs only the tests that mostly wait, in lanes of one core; needs root
# make test-fixed-issues  runs the scripts of fixed bugs, which must pass; needs root
# make test-known-issues  runs the scripts of open bugs, which must fail; needs root
# make test-newest-python runs the tests of serialisation and of the API on NEWEST_PYTHON; needs micromamba
# make test-ray-libraries runs one short case of each of Ray's own libraries, in an environment that has Ray's wheel
# make wheel   builds in dist/ one wheel for every supported Python and any common Linux; needs micromamba
# make demo    runs the main job on a few local nodes
# make docs    builds the documents as a site, in site/
# make check-promises  deals faults to CLUSTERS clusters of NODES for DURATION, from SEED, and checks what their clients saw
# make soak    runs jobs on a small cluster for MINUTES, and fails if memory, descriptors or the cost of a job grow
# make fuzz    feeds mutated inputs to every decoder for MINUTES
# make check-attacks   attacks real nodes without the key; needs root
# make check-libraries runs Ray's own libraries, Modin, Daft and Prefect, in environments of their own
# make check-wheel     installs a wheel into a clean environment, and runs the quick start from it; WHEEL may name one
# make check-versions  builds the commit OLDER, and checks that it and this build refuse each other
# make lock    installs the newest Python packages afresh, and records their versions in packaging/locks
# make format  rewrites what the format checks would refuse

PYTHON ?= python3
NEWEST_PYTHON ?= 3.15
# `quick` is optimised and incremental. Measure with PROFILE=release, which is what a wheel holds.
PROFILE ?= quick
# The marks of the tests that `make test` leaves out.
LEFT_OUT ?= known_issue or fixed_issue
NODES ?= 5
CLUSTERS ?= $(if $(filter 5,$(NODES)),3,1)
DURATION ?= 540
LARGE_MACHINE ?= 3
SEED ?= 1
MINUTES ?= 60
OLDER ?= 73a7cff

BIN := .venv/bin
BUILT := $(or $(CARGO_TARGET_DIR),target)/$(PROFILE)
# Each test has cores, memory and namespaces of its own (tests/lanes.py). A machine that cannot give those runs two at once.
HAS_LANES = $(shell [ $$(nproc) -ge 4 ] && [ -w /sys/fs/cgroup ] && unshare --net --pid --fork ip link 2>/dev/null)
NARROW = $(if $(HAS_LANES),--lanes 2,--dist worksteal --numprocesses 2)
WIDE = $(if $(HAS_LANES),--lanes 8)
ENVIRONMENTS := .venv-ray/bin/treadle .venv-libraries/bin/treadle .venv-needs/installed
CARGO_TEST := cargo test --no-fail-fast --profile checked --workspace --exclude treadle-py
LOCKS := packaging/locks

.PHONY: build environments test test-quick lint test-compiling rust-tests test-rust test-rust-units test-rust-programs test-python test-waiting test-disruptive test-crowded test-newest-python test-fixed-issues test-known-issues test-ray-libraries check-promises check-attacks check-libraries check-wheel check-versions soak fuzz wheel demo docs lock format clean

build: $(BIN)/treadle
	cargo build --locked --profile $(PROFILE) --package treadle-node --package treadle-py --package treadle-alloc
	install -CD $(BUILT)/treadle python/treadle/bin/treadle
	install -C $(BUILT)/libtreadle_alloc.so python/treadle/bin/
	install -C $(BUILT)/lib_native.so python/treadle/_native.abi3.so

environments: $(ENVIRONMENTS) .venv-newest/bin/treadle

$(BIN)/treadle: pyproject.toml packaging/develop.py $(LOCKS)/venv.txt
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/python packaging/develop.py dev

.venv-newest/bin/treadle: pyproject.toml packaging/develop.py $(LOCKS)/venv-newest.txt
	micromamba create --quiet --yes --prefix $(CURDIR)/target/newest-python --channel conda-forge python=$(NEWEST_PYTHON)
	target/newest-python/bin/python -m venv --clear .venv-newest
	.venv-newest/bin/python packaging/develop.py dev

.venv-ray/bin/treadle: pyproject.toml packaging/develop.py $(LOCKS)/venv-ray.txt
	test -x .venv-ray/bin/pip || $(PYTHON) -m venv .venv-ray
	.venv-ray/bin/python packaging/develop.py ray --also psutil pytest pytest-timeout pytest-xdist xgboost-cpu

.venv-libraries/bin/treadle: pyproject.toml packaging/develop.py $(LOCKS)/venv-libraries.txt
	test -x .venv-libraries/bin/pip || $(PYTHON) -m venv .venv-libraries
	.venv-libraries/bin/python packaging/develop.py daft dask modin --also psutil pytest pytest-timeout pytest-xdist sqlalchemy

# Each package that a bug's script names in a line `# needs:` gets a folder of its own.
.venv-needs/installed: $(LOCKS)/venv-needs.txt | $(BIN)/treadle
	rm -rf .venv-needs
	grep -rh '^# needs: ' tests --include '*.py' | cut -c 10- | sort -u | xargs -I @ $(BIN)/pip install --quiet --constraint $< --target .venv-needs/@ @
	touch $@

# Nothing compiles beside a test that waits on a real clock.
test:
	$(MAKE) --jobs=1 test-compiling test-python test-disruptive

test-compiling:
	$(MAKE) --jobs --output-sync=line lint docs test-rust

test-quick: lint
	cargo test --profile checked --workspace --exclude treadle-py --exclude treadle-sim
	$(BIN)/pytest $(NARROW) --ignore tests/faults -m "not (disruptive or $(LEFT_OUT))"

lint: build
	cargo fmt --all --check
	cargo clippy --workspace --all-targets -- --deny warnings
	cargo check --package treadle-core
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy
	$(BIN)/python -m mypy.stubtest treadle._native --mypy-config-file pyproject.toml

rust-tests:
	$(CARGO_TEST) --no-run

test-rust: test-rust-units test-rust-programs

test-rust-units: $(BIN)/treadle rust-tests
	$(CARGO_TEST) --lib --bins
	$(CARGO_TEST) --doc

test-rust-programs: $(BIN)/treadle rust-tests
	$(CARGO_TEST) --test '*'

test-python: build
	$(BIN)/pytest $(NARROW) --durations 20 --junitxml target/python.xml -m "not (disruptive or $(LEFT_OUT))"

test-waiting: build
	$(BIN)/pytest --lanes 1 --durations 5 -m "waits and not (disruptive or known_issue)"

test-disruptive: build
	$(BIN)/pytest $(WIDE) -m disruptive

test-crowded: build $(ENVIRONMENTS)
	cargo test --no-run --profile checked --package treadle-sim
	nice -n 19 cargo test --quiet --profile checked --package treadle-sim & \
	$(BIN)/pytest --dist worksteal --numprocesses $$(nproc) -m "not (disruptive or known_issue)" && wait $$!

test-newest-python: .venv-newest/bin/treadle | build
	.venv-newest/bin/pytest $(NARROW) -m "not disruptive" tests/serialization tests/api

test-fixed-issues: build $(ENVIRONMENTS)
	$(BIN)/pytest $(NARROW) tests/fixed_issues

test-known-issues: build $(ENVIRONMENTS)
	$(BIN)/pytest $(NARROW) -r fEX tests/known_issues

test-ray-libraries: .venv-ray/bin/treadle | build
	PYTHONPATH=tests .venv-ray/bin/pytest $(WIDE) check/ray_libraries -m short

check-promises: build
	PYTHONPATH=tests $(BIN)/python -m check run --clusters $(CLUSTERS) --nodes $(NODES) --large-machine $(LARGE_MACHINE) --seconds $(DURATION) --seed $(SEED)

soak: build
	PYTHONPATH=tests $(BIN)/python -m check.soak run --minutes $(MINUTES) --seed $(SEED)

fuzz:
	FUZZ_SECONDS=$$(( $(MINUTES) * 60 )) cargo test --profile checked --package treadle-net --test fuzz -- --test-threads 16 --show-output

check-attacks: build .venv-ray/bin/treadle .venv-libraries/bin/treadle
	PYTHONPATH=tests $(BIN)/pytest $(NARROW) check/attack --ignore check/attack/test_floods.py
	PYTHONPATH=tests $(BIN)/pytest --numprocesses $$(( ($$(nproc) + 1) / 2 )) check/attack/test_floods.py

check-libraries: build .venv-ray/bin/treadle .venv-libraries/bin/treadle
	PYTHONPATH=tests .venv-ray/bin/pytest check/ray_libraries
	.venv-libraries/bin/pip install --quiet flask-cors 'moto[s3]' prefect
	.venv-libraries/bin/pip install --quiet --no-deps prefect-ray
	PYTHONPATH=tests .venv-libraries/bin/pytest check/libraries

check-wheel: build
	PYTHONPATH=tests $(BIN)/pytest check/wheel

check-versions: build
	rm -rf target/older && mkdir -p target/older
	git archive $(OLDER) | tar --extract --touch --directory target/older
	env -u CARGO_TARGET_DIR $(MAKE) --directory target/older --assume-old=$(BIN)/treadle build PROFILE=$(PROFILE)
	$(BIN)/pytest --capture=no check/versions

wheel:
	packaging/build-wheel

demo: build
	$(BIN)/python examples/demo.py

docs: $(BIN)/treadle
	$(BIN)/zensical build --strict --clean

lock:
	rm -rf .venv .venv-*
	truncate --size 0 $(LOCKS)/*.txt
	$(MAKE) --jobs $(BIN)/treadle environments
	for venv in venv venv-newest venv-ray venv-libraries; do .$$venv/bin/pip freeze >$(LOCKS)/$$venv.txt; done
	for folder in .venv-needs/*/; do $(BIN)/pip freeze --path $$folder; done | sort -u >$(LOCKS)/venv-needs.txt

format: $(BIN)/treadle
	cargo fmt --all
	$(BIN)/ruff check --fix-only --quiet
	$(BIN)/ruff format

clean:
	rm -rf .cache .venv .venv-* dist site target python/treadle/bin python/treadle/*.so
