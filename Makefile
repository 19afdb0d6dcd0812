BUILD_DIRECTORY := build/release
# Development tools that Debian 12 lacks. `make`, `make demo` and `make test` do not need them or micromamba.
TOOLS_DIRECTORY := $(CURDIR)/build/tools
TOOL_PACKAGES := python=3.11 ruff=0.16 mypy=2.3 minio-server
TOOL_PACKAGES += mcp=1 pandas pyarrow python-duckdb tqdm pytest pytest-timeout types-setuptools types-tqdm
PYTHON_TEST_PACKAGES := bindfs chromium chromium-driver curl lintian python3-selenium
SANITIZER_PACKAGES := clang libclang-rt-dev lld llvm
PEER_TOOLS_DIRECTORY := $(CURDIR)/build/peer-tools
# `make package` builds a wheel for each of these.
PACKAGE_INTERPRETERS := $(patsubst %,build/interpreters/3.%/bin/python,10 11 12 13 14)
# The release from which tests upgrade a running cluster. A source archive lacks the commit.
PREVIOUS_RELEASE_COMMIT := $(shell git rev-parse --quiet --verify '74f7a714^{commit}' 2>/dev/null)
# Debian's interpreter, which finds the modules that apt installs.
PYTHON := /usr/bin/python3
# One job per core, and at most one per GiB of available memory.
JOBS ?= $(shell awk -v cores=$$(nproc) '/MemAvailable/ { gib = int($$2 / 2^20) + 1; print (gib < cores ? gib : cores) }' /proc/meminfo)
# Each Python test runs a cluster of about seven processes. More workers starve them until requests time out.
PYTEST_JOBS ?= $(shell echo $$((($(JOBS) + 1) / 2)))

# The size of `make soak`. Each run takes new seeds unless SEED is set.
SEED ?= $(shell date +%s)
SIMULATION_COUNT ?= 100000
SANITIZED_SIMULATION_COUNT ?= 1000
SMALL_LIMITS_SIMULATION_COUNT ?= 2000
FUZZ_SECONDS ?= 600
CAMPAIGN_SECONDS ?= 3600
CAMPAIGN = cd tests && PYTHONPATH=../$(BUILD_DIRECTORY)/python $(PYTHON) -m fault.campaign
# `make test-simulation` runs new seeds for each commit, and the same ones in every run of one commit.
COMMIT_SEED ?= $(shell echo $$((0x$$(git rev-parse HEAD | cut -c1-10))))
NEW_SIMULATION_COUNT ?= 200

CXX_FILES = $(shell git ls-files '*.h' '*.cc')
PAGE_FILES = $(shell git ls-files '*.js' '*.cjs' '*.css' '*.html')
TYPED_PYTHON_FILES = $(shell git ls-files '*.py' '*.pyi' ':!tests') bench/run scripts/run-clang-tidy

CMAKE_OPTIONS := -S . -G Ninja --log-level=WARNING -DCMAKE_CXX_COMPILER_LAUNCHER=ccache
COVERAGE_FILE := $(CURDIR)/$(BUILD_DIRECTORY)/coverage-points.txt
CTEST = ctest -j$(JOBS) --output-on-failure --progress --no-tests=error
PYTEST = $(PYTHON) -m pytest --numprocesses=$(PYTEST_JOBS) --dist=loadgroup
# Instrumented servers need several times the CPU.
SANITIZED_PYTEST = $(PYTEST) --numprocesses=$$((($(JOBS) + 3) / 4))
CREATE_ENVIRONMENT := micromamba create --quiet --yes --channel conda-forge --prefix
NODE_DIRECTORY := $(CURDIR)/build/node
RUN_NODE := PATH="$(NODE_DIRECTORY)/bin:$$PATH" NODE_PATH="$(NODE_DIRECTORY)/lib/node_modules"
PRETTIER := $(RUN_NODE) prettier --print-width=120 --log-level=warn
SANITIZED_PYTHON_TESTS := tests/integration/test_all_tiers_under_load.py
# The clock test preloads libfaketime, which deadlocks in a sanitizer's allocator.
SOAK_PYTHON_TESTS := $(SANITIZED_PYTHON_TESTS) $(patsubst %,tests/integration/test_%.py,*_command* published_ids tiers) \
  tests/integration/http_api --deselect=tests/integration/test_clock_command.py

export PATH := $(CURDIR)/$(BUILD_DIRECTORY)/bin:$(PATH):$(TOOLS_DIRECTORY)/bin:$(PEER_TOOLS_DIRECTORY)/bin
# With these, checkouts at different paths share ccache's entries.
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := true
# The default of 5 GB is too small for four builds.
export CCACHE_MAXSIZE ?= $(if $(shell ccache --show-config 2>/dev/null | grep '^(default) max_size'),20G,$(shell ccache --get-config max_size 2>/dev/null || echo 20G))
# Each checkout installs its own copy of this compiler.
build-portable: export CCACHE_COMPILERCHECK := %compiler% --version
export UBSAN_OPTIONS := print_stacktrace=1
demo test-python: export PYTHONPATH := $(CURDIR)/$(BUILD_DIRECTORY)/python

.NOTPARALLEL:
.PHONY: build demo test test-cpp test-simulation fault-tools test-python test-sanitizers build-address build-thread fuzz soak
.PHONY: package build-portable test-extras lint format tools peer-tools configure clean
.PHONY: build-tests python-test-programs test-cpp-sanitized test-python-sanitized ci-tools log-tools record-protocol
.PHONY: check-promises build-previous-release

build: configure
	ninja -C $(BUILD_DIRECTORY) -j$(JOBS) storylog storylog_python

demo: build
	$(PYTHON) examples/demo.py $(BUILD_DIRECTORY)/bin/storylog

package: build-portable
	scripts/build-packages build/portable dist

build-portable: configure build/toolchain $(PACKAGE_INTERPRETERS)
	cmake $(CMAKE_OPTIONS) -B build/portable --toolchain cmake/portable-toolchain.cmake -DCMAKE_BUILD_TYPE=Release \
	  -DSTORYLOG_BUILD_TESTS=OFF -DSTORYLOG_PYTHON_INTERPRETERS="$$(printf '$(CURDIR)/%s;' $(PACKAGE_INTERPRETERS))"
	ninja -C build/portable -j$(JOBS) storylog storylog_client_archive storylog_python

# Without micromamba, the tests that need MinIO, other versions of etcd or the packages are skipped.
test: $(if $(shell command -v micromamba),tools build-portable) test-cpp test-python

build-tests: configure
	ninja -C $(BUILD_DIRECTORY) -j$(JOBS)

test-cpp: build-tests
	rm -f $(COVERAGE_FILE)
	STORYLOG_COVERAGE_FILE=$(COVERAGE_FILE) $(CTEST) --test-dir $(BUILD_DIRECTORY)

# Only tests and fixed seeds count as coverage, so that check has the same result in every run of a commit.
test-simulation: test-cpp
	$(BUILD_DIRECTORY)/test_bin/simulation_runner --seed 41 --count 2000 --jobs $(JOBS) --require-coverage $(COVERAGE_FILE)
	$(BUILD_DIRECTORY)/test_bin/simulation_runner --seed $(COMMIT_SEED) --count $(NEW_SIMULATION_COUNT) --jobs $(JOBS)

# Adds the client protocol's new messages to those that CI protects. See docs/internals/upgrades.md.
record-protocol: configure
	ninja -C $(BUILD_DIRECTORY) -j$(JOBS) protocol_test
	STORYLOG_RECORD_PROTOCOL=1 $(BUILD_DIRECTORY)/test_bin/protocol_test

fault-tools: build
	ninja -C $(BUILD_DIRECTORY) -j$(JOBS) storylog_record storylog_check fsync_stall

python-test-programs: fault-tools
	ninja -C $(BUILD_DIRECTORY) -j$(JOBS) append_and_replay storylog-peer-bench storylog_next_release

build-previous-release: export CCACHE_BASEDIR := $(CURDIR)/build/previous-release
build-previous-release: configure
ifneq ($(PREVIOUS_RELEASE_COMMIT),)
	mkdir -p build/previous-release
	git archive $(PREVIOUS_RELEASE_COMMIT) | tar --extract --directory build/previous-release
	cd build/previous-release && cmake $(CMAKE_OPTIONS) -B $(BUILD_DIRECTORY) -DCMAKE_BUILD_TYPE=Release
	ninja -C build/previous-release/$(BUILD_DIRECTORY) -j$(JOBS) storylog storylog_python storylog_record
endif

test-python: python-test-programs build-previous-release
	@scripts/install-packages $(PYTHON_TEST_PACKAGES)
	$(PYTEST) --durations=20

# The Python package's optional dependencies are not in Debian 12.
test-extras: build tools build/oldest-extras/bin/pytest
	"$(TOOLS_DIRECTORY)/bin/pytest" $(EXPORT_TESTS) $(patsubst %,tests/integration/python/test_%.py,labelled_payloads mcp_server)
	build/oldest-extras/bin/pytest $(EXPORT_TESTS) tests/integration/python/test_termination.py
test-extras: EXPORT_TESTS := tests/integration/python/test_export.py tests/integration/test_archive_replay.py::test_exports_to_parquet \
  tests/integration/test_backups.py::test_parquet_backup_continues_after_a_restore \
  tests/integration/python/test_queries.py::test_a_backup_advances_past_a_lost_range

# The oldest pyarrow that pyproject.toml allows, and PyTorch for its DataLoader.
build/oldest-extras/bin/pytest:
	$(CREATE_ENVIRONMENT) "$(CURDIR)/build/oldest-extras" python=3.11 pyarrow=17 pytorch-cpu pandas tqdm pytest pytest-timeout

test-sanitizers: test-cpp-sanitized test-python-sanitized

# ClosedLoopDistributionTest repeats ClosedLoopTest's scenario with 16 seeds, which takes minutes with a sanitizer.
test-cpp-sanitized: build-address build-thread
	build/address/test_bin/simulation_runner --seed 1 --count 8 --jobs $(JOBS) & simulation=$$!; \
	  $(CTEST) --test-dir build/address --label-exclude '^simulation$$' --exclude-regex ClosedLoopDistributionTest; \
	  status=$$?; wait $$simulation && exit $$status
	build/thread/test_bin/linux_runtime_test --gtest_brief

test-python-sanitized: fault-tools build-address build-thread
	STORYLOG_TEST_BUILD=build/address $(SANITIZED_PYTEST) $(SANITIZED_PYTHON_TESTS)
	STORYLOG_TEST_BUILD=build/thread $(SANITIZED_PYTEST) $(SANITIZED_PYTHON_TESTS)

build-address: NINJA_TARGETS := all
build-thread: NINJA_TARGETS := storylog storylog_record linux_runtime_test
build-address build-thread: build-%: configure
	@scripts/install-packages $(SANITIZER_PACKAGES)
	cmake $(CMAKE_OPTIONS) -B build/$* -DCMAKE_CXX_COMPILER=clang++ -DSTORYLOG_SANITIZER=$*
	ninja -C build/$* -j$(JOBS) $(NINJA_TARGETS)

fuzz: build-address
	rm -rf build/fuzz/quick
	scripts/run-fuzzers $(JOBS) build/fuzz/quick -seed=1 -runs=30000

soak: tools build-portable python-test-programs build-address build-thread
	$(PYTHON) -m pytest -m soak tests/packaging
	ninja -C $(BUILD_DIRECTORY) -j$(JOBS) simulation_runner
	$(BUILD_DIRECTORY)/test_bin/simulation_runner --seed $(SEED) --count $(SIMULATION_COUNT) --jobs $(JOBS)
	build/address/test_bin/simulation_runner --seed $(SEED) --count $(SANITIZED_SIMULATION_COUNT) --jobs $(JOBS)
	$(PYTHON) tests/mutation/run.py small-limits --count $(SMALL_LIMITS_SIMULATION_COUNT) --jobs $(JOBS)
	$(PYTHON) tests/mutation/run.py bugs --jobs $(JOBS)
	scripts/run-fuzzers $(JOBS) build/fuzz/soak -seed=$(SEED) -max_total_time=$(FUZZ_SECONDS)
	STORYLOG_TEST_BUILD=build/address $(SANITIZED_PYTEST) $(SOAK_PYTHON_TESTS)
	STORYLOG_TEST_BUILD=build/thread $(SANITIZED_PYTEST) $(SOAK_PYTHON_TESTS)
	$(CAMPAIGN) --seed $(SEED) --duration $$(($(CAMPAIGN_SECONDS) / 2))
	$(CAMPAIGN) --seed $$(($(SEED) + 1000)) --duration $$(($(CAMPAIGN_SECONDS) / 2)) --secure --upgrade

# Records clients under random faults, with TLS and a rolling upgrade, and checks the records against the promises.
check-promises: tools python-test-programs
	$(CAMPAIGN) --seed $(SEED) --duration $(CAMPAIGN_SECONDS) --secure --upgrade

lint: configure tools
	@clang-format --dry-run --Werror $(CXX_FILES)
	"$(TOOLS_DIRECTORY)/bin/ruff" format --check
	"$(TOOLS_DIRECTORY)/bin/ruff" check
	"$(TOOLS_DIRECTORY)/bin/mypy" --scripts-are-modules $(TYPED_PYTHON_FILES)
	$(PRETTIER) --check $(PAGE_FILES)
	$(RUN_NODE) eslint $(filter %.js,$(PAGE_FILES))
	scripts/run-clang-tidy --jobs $(JOBS) $(BUILD_DIRECTORY)

format: tools
	@clang-format -i $(CXX_FILES)
	"$(TOOLS_DIRECTORY)/bin/ruff" check --select=I --fix
	"$(TOOLS_DIRECTORY)/bin/ruff" format
	$(PRETTIER) --write $(PAGE_FILES)

tools: build/tools/bin/ruff build/node/bin/eslint build/etcd/conda-forge/bin/etcd build/etcd/debian-13/bin/etcd log-tools
	@scripts/install-packages clang clang-format clang-tidy git

# Package managers cannot run concurrently, so after this phase of .ci/run only test-extras installs anything.
ci-tools: tools peer-tools build/toolchain $(PACKAGE_INTERPRETERS)
	@scripts/install-packages $(PYTHON_TEST_PACKAGES) $(SANITIZER_PACKAGES)

build/tools/bin/ruff:
	@command -v micromamba >/dev/null || { echo "Install micromamba first: it provides ruff, mypy and MinIO." >&2; exit 1; }
	$(CREATE_ENVIRONMENT) "$(TOOLS_DIRECTORY)" $(TOOL_PACKAGES)

build/node/bin/eslint:
	$(CREATE_ENVIRONMENT) "$(NODE_DIRECTORY)" nodejs=22
	$(RUN_NODE) npm install --global --prefix "$(NODE_DIRECTORY)" --ignore-scripts --loglevel=error \
	  eslint@10.16 @eslint/js@10.0 globals@16 prettier@3.8

# The compiler of the packages, with the oldest glibc that they support. It must not put its own path into them.
build/toolchain:
	$(CREATE_ENVIRONMENT) "$(CURDIR)/$@" gxx_impl_$(CONDA_PLATFORM)=12 sysroot_$(CONDA_PLATFORM)=2.28
	sed -i 's/%{!static:-rpath [^}]*}//' $@/lib/gcc/*/*/specs
build/toolchain: CONDA_PLATFORM = linux-$(subst x86_,,$(shell uname --machine))

build/interpreters/%/bin/python:
	$(CREATE_ENVIRONMENT) "$(CURDIR)/build/interpreters/$*" python=$* pybind11=3 pip setuptools wheel

# Tests run against each etcd under build/etcd, and the installed one. This one has no TLS 1.3.
build/etcd/conda-forge/bin/etcd:
	$(CREATE_ENVIRONMENT) "$(CURDIR)/build/etcd/conda-forge" etcd=3.4.16

# This etcd 3.5 is built with the gateway library of etcd 3.6.
build/etcd/debian-13/bin/etcd:
	scripts/fetch-debian-etcd trixie build/etcd/debian-13

# The exporter and the log shipper that tests send logs with.
log-tools: build/opentelemetry/bin/python build/syslog-ng

build/opentelemetry/bin/python:
	$(CREATE_ENVIRONMENT) "$(CURDIR)/build/opentelemetry" python=3.11 opentelemetry-sdk=1.40 opentelemetry-exporter-otlp-proto-http

build/syslog-ng:
	scripts/fetch-syslog-ng $@

# The servers that bench/run_peer.py measures. conda-forge has no nats-server.
peer-tools: build/peer-tools/bin/valkey-server
	@scripts/install-packages nats-server wrk

build/peer-tools/bin/valkey-server:
	$(CREATE_ENVIRONMENT) "$(PEER_TOOLS_DIRECTORY)" valkey-server=9

configure:
	@scripts/install-packages $$(grep -v '^#' scripts/apt-packages.txt)
	cmake $(CMAKE_OPTIONS) -B $(BUILD_DIRECTORY) -DCMAKE_BUILD_TYPE=Release

clean:
	rm -rf build
