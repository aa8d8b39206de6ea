# The entry points for users and CI. CMake does the build; see CMakeLists.txt.

BUILD_DIRECTORY ?= build
PREFIX ?= /usr/local
# One job for each core, but at most one for each 1.5 GiB of memory.
JOB_COUNT := $(or $(JOB_COUNT),$(shell scripts/get-job-count))
# Tests start whole clusters, so fewer of them run at once.
TEST_JOB_COUNT ?= $(shell echo $$(( ($(JOB_COUNT) + 2) / 3 + 1 )))
export JOB_COUNT
CTEST_OPTIONS ?=
COMMA := ,

# The arguments are the build directory, whether to build the tests, and the sanitizers.
define compile
cmake -S . -B $(1) -G Ninja --log-level=WARNING -DSTRIPEFLOW_BUILD_TESTS=$(2) -DSTRIPEFLOW_SANITIZE=$(3)
cmake --build $(1) --parallel $(JOB_COUNT)
endef

define run_tests
ctest --test-dir $(1) --parallel $(TEST_JOB_COUNT) --output-on-failure --no-tests=error $(CTEST_OPTIONS)
endef

.PHONY: all demo test lint format test-asan test-tsan test-monitoring package install clean
.PHONY: archive rpm test-archive
.PHONY: build-dependencies test-dependencies test-build
.NOTPARALLEL:

all: build-dependencies
	$(call compile,$(BUILD_DIRECTORY),OFF,)

demo: all
	scripts/demo $(BUILD_DIRECTORY)/bin/stripeflow

test: lint
	$(call run_tests,$(BUILD_DIRECTORY))

test-build: test-dependencies
	$(call compile,$(BUILD_DIRECTORY),ON,)

lint: test-build
	scripts/lint $(BUILD_DIRECTORY) $(JOB_COUNT)

format:
	scripts/lint --format

test-asan: test-dependencies
	$(call compile,$(BUILD_DIRECTORY)-asan,ON,'address$(COMMA)undefined')
	$(call run_tests,$(BUILD_DIRECTORY)-asan)

test-tsan: test-dependencies
	$(call compile,$(BUILD_DIRECTORY)-tsan,ON,thread)
	$(call run_tests,$(BUILD_DIRECTORY)-tsan)

test-monitoring: all
	scripts/install-dependencies monitoring
	tests/monitoring/check-monitoring $(BUILD_DIRECTORY)/bin/stripeflow

package: all
	scripts/install-dependencies package
	rm -f $(BUILD_DIRECTORY)/stripeflow*.deb
	cd $(BUILD_DIRECTORY) && cpack

archive: all
	scripts/install-dependencies archive
	packaging/portable/make-archive $(BUILD_DIRECTORY)

rpm: archive
	scripts/install-dependencies rpm
	packaging/portable/make-rpm $(BUILD_DIRECTORY)

test-archive: archive
	tests/portable/check-archive $(BUILD_DIRECTORY)

install: all
	cmake --install $(BUILD_DIRECTORY) --prefix $(PREFIX)

clean:
	rm -rf $(BUILD_DIRECTORY) $(BUILD_DIRECTORY)-asan $(BUILD_DIRECTORY)-tsan

build-dependencies:
	@scripts/install-dependencies build

test-dependencies:
	@scripts/install-dependencies build test
