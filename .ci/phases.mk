# The phases of .ci/run, which are targets of the Makefile, and the order in which they may start.
#
# Tests on real processes depend on timing, so no other tests run beside them. They and the phases that they wait for
# have the normal priority, and the linters and the sanitizers' builds the lowest. At most two phases compile at once.
FOREGROUND_PHASES := configure ci-tools build-tests build-portable build-previous-release
FOREGROUND_PHASES += test-cpp test-python test-extras test-python-sanitized
BACKGROUND_PHASES := test-simulation test-cpp-sanitized build-address build-thread fuzz lint
PHASES := $(FOREGROUND_PHASES) $(BACKGROUND_PHASES)

.PHONY: all $(PHASES)
all: $(PHASES)

ci-tools build-tests: configure
# Without the tools and the portable build, the tests of S3, the peer benchmarks and the packages would be skipped.
build-portable: ci-tools
build-previous-release: build-portable
test-cpp: build-tests ci-tools
test-python test-extras build-address lint: test-cpp build-previous-release
build-thread: build-address
test-simulation fuzz test-cpp-sanitized: test-python test-extras build-address
test-cpp-sanitized: build-thread
test-python-sanitized: test-simulation fuzz test-cpp-sanitized lint

# Sixteen clusters and the linker saturate one disk, and etcd's fsyncs then outlast the nodes' leases.
test-python test-extras: private ENVIRONMENT := TMPDIR=/dev/shm

$(FOREGROUND_PHASES): NICENESS := 0
$(BACKGROUND_PHASES): NICENESS := 19

# A phase must not repeat its prerequisites: two runs of CMake or Ninja in one directory would conflict.
FINISHED_TARGETS = $(filter-out $@,$(PHASES)) $(if $(filter build-tests,$@),,build fault-tools python-test-programs)
$(PHASES):
	$(ENVIRONMENT) .ci/run-phase $@ $(NICENESS) $(addprefix --old-file=,$(FINISHED_TARGETS))
