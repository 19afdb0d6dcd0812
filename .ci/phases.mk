# The phases of .ci/run, which are targets of the Makefile, and the order in which they may start.
#
# Tests on real processes depend on timing, so they and the builds that they wait for have the normal priority. The C++
# tests have a lower one, and what only needs the CPU has the lowest. At most two phases compile at once.
FOREGROUND_PHASES := configure ci-tools build-tests build-portable build-previous-release
FOREGROUND_PHASES += test-python test-extras test-python-sanitized
CPP_TEST_PHASES := test-cpp test-cpp-sanitized
BACKGROUND_PHASES := test-simulation build-address build-thread fuzz lint
PHASES := $(FOREGROUND_PHASES) $(CPP_TEST_PHASES) $(BACKGROUND_PHASES)

.PHONY: all $(PHASES)
all: $(PHASES)

ci-tools build-tests: configure
# Without the tools and the portable build, the tests of S3, the peer benchmarks and the packages would be skipped.
build-portable: ci-tools
build-previous-release: build-portable
test-python test-extras test-cpp build-address lint: build-tests build-previous-release
test-simulation: test-cpp
build-thread: build-address
fuzz: build-address
test-cpp-sanitized test-python-sanitized: build-thread

$(FOREGROUND_PHASES): NICENESS := 0
$(CPP_TEST_PHASES): NICENESS := 10
$(BACKGROUND_PHASES): NICENESS := 19

# A phase must not repeat its prerequisites: two runs of CMake or Ninja in one directory would conflict.
FINISHED_TARGETS = $(filter-out $@,$(PHASES)) $(if $(filter build-tests,$@),,build fault-tools python-test-programs)
$(PHASES):
	.ci/run-phase $@ $(NICENESS) $(addprefix --old-file=,$(FINISHED_TARGETS))
