BUILD_DIRECTORY := build/release
# Development tools that Debian 12 lacks. Only `make tools`, `make lint` and `make format` need micromamba.
TOOLS_DIRECTORY := $(CURDIR)/build/tools
TOOL_PACKAGES := python=3.11 ruff=0.16 mypy=2.3 minio-server
# Debian's interpreter, which finds the modules that apt installs.
PYTHON := /usr/bin/python3
# One job per core, and at most one per GiB of available memory.
JOBS ?= $(shell awk -v cores=$$(nproc) '/MemAvailable/ { gib = int($$2 / 2^20) + 1; print (gib < cores ? gib : cores) }' /proc/meminfo)
# Each Python test runs a cluster of about seven processes.
PYTEST_JOBS ?= $(shell echo $$((($(JOBS) + 3) / 4)))

CXX_FILES = $(shell git ls-files '*.h' '*.cc')
TYPED_PYTHON_FILES = $(shell git ls-files '*.py' '*.pyi' ':!tests')

export PATH := $(CURDIR)/$(BUILD_DIRECTORY)/bin:$(PATH):$(TOOLS_DIRECTORY)/bin
demo test-python: export PYTHONPATH := $(CURDIR)/$(BUILD_DIRECTORY)/python

.NOTPARALLEL:
.PHONY: build demo test test-cpp fault-tools test-python lint format tools configure clean

build: configure
	ninja -C $(BUILD_DIRECTORY) -j$(JOBS) storylog storylog_python

demo: build
	$(PYTHON) examples/demo.py $(BUILD_DIRECTORY)/bin/storylog

test: test-cpp test-python

test-cpp: configure
	ninja -C $(BUILD_DIRECTORY) -j$(JOBS)
	ctest --test-dir $(BUILD_DIRECTORY) -j$(JOBS) --output-on-failure --progress

fault-tools: build
	ninja -C $(BUILD_DIRECTORY) -j$(JOBS) storylog_record storylog_check fsync_stall

test-python: fault-tools
	ninja -C $(BUILD_DIRECTORY) append_and_replay
	$(PYTHON) -m pytest --numprocesses=$(PYTEST_JOBS)

lint: configure tools
	@clang-format --dry-run --Werror $(CXX_FILES)
	"$(TOOLS_DIRECTORY)/bin/ruff" format --check
	"$(TOOLS_DIRECTORY)/bin/ruff" check
	"$(TOOLS_DIRECTORY)/bin/mypy" $(TYPED_PYTHON_FILES)
	run-clang-tidy -p $(BUILD_DIRECTORY) -j$(JOBS) -quiet

format: tools
	@clang-format -i $(CXX_FILES)
	"$(TOOLS_DIRECTORY)/bin/ruff" check --select=I --fix
	"$(TOOLS_DIRECTORY)/bin/ruff" format

tools: build/tools/bin/ruff
	@scripts/install-packages clang-format clang-tidy git

build/tools/bin/ruff:
	@command -v micromamba >/dev/null || { echo "Install micromamba first: it provides ruff, mypy and MinIO." >&2; exit 1; }
	micromamba create --quiet --yes --prefix "$(TOOLS_DIRECTORY)" --channel conda-forge $(TOOL_PACKAGES)

configure:
	@scripts/install-packages $$(grep -v '^#' scripts/apt-packages.txt)
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING -DCMAKE_BUILD_TYPE=Release \
	  -DCMAKE_CXX_COMPILER_LAUNCHER=ccache

clean:
	rm -rf build
