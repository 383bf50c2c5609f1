# Needs Go, make, Python and a C compiler (for the race detector). Whatever else a
# target needs, it builds into bin/ or installs by itself.

LINTER := $(CURDIR)/bin/golangci-lint
MODULES := . test
# The limit is for a machine with two cores.
GO_TEST := go test -count=1 -timeout 40m
VENV := $(CURDIR)/build/python/bin

.PHONY: build demo quick test test-python install-python lint lint-go lint-python clean

build:
	CGO_ENABLED=0 go build -o bin/lockstep ./cmd/lockstep

DEMO := build/demo
DEMO_JOIN := --left $(DEMO)/data/variants --right $(DEMO)/data/samples --on sample_id --out $(DEMO)/joined

demo: build
	rm -rf $(DEMO)
	bin/lockstep gen --out $(DEMO)/data --variants 20000000 --samples 3000000
	bin/lockstep join $(DEMO_JOIN) --workers 32 --report $(DEMO)/run.json
	bin/lockstep verify $(DEMO_JOIN)

# Go's tests without the race detector, a server, the few that take long, and most of the join's.
# The repository's are never taken from Go's cache, which would miss a change of what they read outside their module.
SLOW := AChangedHeaderOfTheSystem|WorkersWaitForAPlanThatTakesLonger|AThousandLargeFiles|AFifthRefused|APatientCaller
FOUR_CORES := -test.cpu 4 -test.parallel 4

quick:
	go test $$(go list ./... | grep -vE '^lockstep/internal/(location|engine)$$') -skip '$(SLOW)' $(FOUR_CORES)
	go test -C test ./api -skip '$(SLOW)' $(FOUR_CORES)
	go test -C test -count=1 ./repository
	go test ./internal/engine -run '^TestTheOutputIsTheJoin$$' $(FOUR_CORES)

# Everything that CI runs, on the cores that taskset allows. ONLY is a pattern of suites: see test/ci.
test:
	go run -C test ./ci '$(value ONLY)'

test-python:
	go run -C test ./ci '^python$$'

lint: lint-go lint-python

lint-go: $(LINTER)
	for module in $(MODULES); do (cd $$module && $(LINTER) run ./...) || exit 1; done
	GOOS=darwin GOARCH=arm64 go vet ./cmd/lockstep

lint-python: $(VENV)/pytest
	cd python && $(VENV)/ruff check --no-cache . ../internal/data/julian && $(VENV)/ruff format --no-cache --check . ../internal/data/julian
	cd python && $(VENV)/mypy --cache-dir $(VENV)/../mypy

install-python: $(VENV)/pytest $(VENV)/versitygw
	$(VENV)/pip install -q --force-reinstall --no-deps --no-build-isolation ./python

# uv fetches the tests' libraries several times as fast. Without their bytecode, every worker of
# every test would compile them again wherever PYTHONDONTWRITEBYTECODE is set.
$(VENV)/pytest: python/requirements-test.txt python/constraints-test.txt python/requirements-oldest.txt | $(VENV)/pip
	$(VENV)/pip install -q -c python/constraints-test.txt uv
	$(VENV)/uv pip install -q --compile-bytecode --python $(VENV)/python -r $<
	$(VENV)/uv pip install -q --compile-bytecode --python $(VENV)/python --no-deps --target $(VENV)/../oldest -r python/requirements-oldest.txt
	touch $@

$(VENV)/pip:
	python3 -m venv build/python

$(VENV)/versitygw: bin/versitygw | $(VENV)/pip
	cp $< $@

bin/versitygw: test/tools/versitygw/go.mod
	cd test/tools/versitygw && CGO_ENABLED=0 go build -o $(CURDIR)/$@ github.com/versity/versitygw/cmd/versitygw

$(LINTER): tools/go.mod
	cd tools && go build -o $@ github.com/golangci/golangci-lint/v2/cmd/golangci-lint

clean:
	rm -rf bin build

# An archive and a wheel for each platform, in build/release: see docs/install.md.
.PHONY: release
RELEASE := build/release
VERSION = $(shell sed -n 's/^const release = "\(.*\)"/\1/p' cmd/lockstep/version.go)
PLATFORMS := linux-amd64 linux-arm64 darwin-amd64 darwin-arm64

release: | $(VENV)/pip
	rm -rf $(RELEASE)
	set -e; for platform in $(PLATFORMS); do \
		export GOOS=$${platform%-*} GOARCH=$${platform#*-}; name=lockstep-$(VERSION)-$$platform; \
		CGO_ENABLED=0 go build -trimpath -ldflags=-s -o $(RELEASE)/$$name/lockstep ./cmd/lockstep; \
		cp LICENSE README.md $(RELEASE)/$$name; \
		tar -C $(RELEASE) -czf $(RELEASE)/$$name.tar.gz $$name; \
		rm -r $(RELEASE)/$$name; \
		GOFLAGS=-trimpath $(VENV)/pip wheel -q --no-deps -w $(RELEASE) ./python; \
	done
	cd $(RELEASE) && sha256sum lockstep-* > SHA256SUMS

# The distributed store for runs on many machines: see docs/machines.md.
.PHONY: seaweedfs
seaweedfs:
	cd deploy/seaweedfs && CGO_ENABLED=0 go build -o $(CURDIR)/bin/weed github.com/seaweedfs/seaweedfs/weed

# Spark and Daft, packed for runs on many machines. Needs Python, Maven and zstd.
.PHONY: rivals
rivals:
	bench/rivals/cluster/bundle.sh spark build/rivals
	bench/rivals/cluster/bundle.sh daft build/rivals

# Fault runs that are too long for CI: see docs/faults.md. FLAGS goes to test/faults/campaign.
.PHONY: faults more-faults drawn campaign long-run review reuse
CAMPAIGN = mkdir -p build && cd test && go run ./faults/campaign --commit "$$(git describe --always --dirty)"
FAULTS = cd test && $(GO_TEST) ./faults

faults: $(VENV)/pytest
	cd test && $(GO_TEST) ./promises/...
	$(FAULTS)

campaign:
	$(CAMPAIGN) --results ../build/campaign.json $(FLAGS)

long-run:
	$(CAMPAIGN) --results ../build/long-run.json --long --variants 10000000 $(FLAGS)

# An output location that is emptied and used again, with the old job paused at every step.
reuse:
	$(GO_TEST) ./internal/location -every-pair -seeds 5000
	cd test && $(GO_TEST) ./reuse -all

# Jobs whose tables, kind of join, flags and faults are all drawn from new seeds.
DRAWN := 100

drawn:
	$(FAULTS) -run TestFaults/drawn -drawn $(DRAWN) -seed $$(date +%s)000

review: more-faults faults campaign drawn reuse spilling

more-faults:
	$(FAULTS) -run TestFaults -plan shuffle
	$(FAULTS) -run 'TestFaults/^(leftover|buckets)' -every-leftover
	$(FAULTS) -run TestFaults/lasting -lasting 70 -plan lookup
	$(FAULTS) -run TestFaults/lasting -lasting 70 -plan shuffle

# Files and tables that other engines write and read. Needs Python and Java.
.PHONY: interop
export SPARK_LOCAL_IP := 127.0.0.1
interop: build
	python3 -m venv build/interop
	build/interop/bin/pip install -q -r test/interop/requirements.txt
	build/interop/bin/python -m pytest -q -p no:cacheprovider test/interop
	build/interop/bin/python internal/data/parquet/interop/check.py --spark

# Spark's reading of commits to Delta and Iceberg tables. Needs Java and Maven.
.PHONY: interop-commits
COMMITS := $(CURDIR)/build/interop-commits
TABLE_JARS := io.delta:delta-spark_2.13:4.0.0 io.delta:delta-storage:4.0.0 org.apache.iceberg:iceberg-spark-runtime-4.0_2.13:1.10.0

interop-commits: $(VENV)/pytest
	$(VENV)/pip install -q --force-reinstall --no-deps ./python
	$(VENV)/uv pip install -q --python $(VENV)/python --target $(COMMITS)/spark pyspark==4.0.1
	for jar in $(TABLE_JARS); do mvn -q dependency:copy -Dartifact=$$jar -DoutputDirectory=$(COMMITS)/jars || exit 1; done
	TABLE_JARS=$(COMMITS)/jars PYTHONPATH=$(COMMITS)/spark $(VENV)/pytest -q -p no:cacheprovider -n 3 test/interop/test_commits.py

# The store, the reuse of a location and the template's policies on two more S3 servers: see docs/store.md.
.PHONY: stores
MINIO := github.com/minio/minio@v0.0.0-20260212201848-7aac2a2c5b7c
LOCALSTACK := build/localstack/bin

stores: bin/minio $(LOCALSTACK)/installed
	cd test && S3_SERVER=minio $(GO_TEST) ./conformance ./stores ./lambda
	cd test && S3_SERVER=localstack $(GO_TEST) ./conformance ./stores

bin/minio:
	GOBIN=$(CURDIR)/bin CGO_ENABLED=0 go install $(MINIO)

$(LOCALSTACK)/installed: test/s3server/localstack.txt
	python3 -m venv build/localstack
	$(LOCALSTACK)/pip install -q uv
	$(LOCALSTACK)/uv pip install -q --python $(LOCALSTACK)/python -r $<
	touch $@

# Runs every fuzz target in turn. make test runs only their seeds.
# Go now and then takes the end of -fuzztime for a failure, and then keeps quiet about an input that
# it has just saved. So that failure is passed over if it is the only one and nothing has been saved.
.PHONY: fuzz
FUZZTIME := 1m

fuzz:
	mkdir -p build
	grep -rEo --include='*_test.go' '^func Fuzz\w+' . | while IFS=': ' read -r file _ target; do \
		echo $$file $$target; \
		inputs=$$(dirname $$file)/testdata/fuzz/$$target; before=$$(ls $$inputs 2>&1); \
		go test -C $$(dirname $$file) -run '^$$' -fuzz "^$$target\$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 1s > build/fuzz.log 2>&1; \
		status=$$?; cat build/fuzz.log; \
		[ $$status = 0 ] && continue; \
		[ "$$(sed -n '/^--- FAIL/,/^FAIL/p' build/fuzz.log | sed '1d;$$d')" = '    context deadline exceeded' ] || exit 1; \
		[ "$$(ls $$inputs 2>&1)" = "$$before" ] || { echo "a failing input is new in $$inputs"; exit 1; }; \
		echo "$$target has only reached its time limit"; \
	done

# Every script that shows a known issue, with those that are slow or depend on timing.
.PHONY: known
known: $(VENV)/pytest
	cd test && $(GO_TEST) ./known -slow -parallel 4

# The engine's rare paths with each way to recover, until every possible pair has run: see journal/rare-paths-meet.md.
.PHONY: pairs
pairs:
	cd test/pairs && $(GO_TEST) -timeout 3h -parallel 24 -every-pair -seeds 630 -seed $$(date +%s)000 $(FLAGS)

# Breaks each promise on purpose, and says which tests notice.
.PHONY: mutants
mutants:
	cd test && go run ./mutants

# The worker function for AWS Lambda: see docs/lambda.md. The template's linter needs Python.
.PHONY: lambda lambda-lint
ARCH := amd64

lambda: build
	mkdir -p build
	bin/lockstep deploy ./cmd/lockstep --arch $(ARCH) --zip build/lambda.zip

lambda-lint:
	python3 -m venv build/cfn-lint
	build/cfn-lint/bin/pip install -q cfn-lint
	build/cfn-lint/bin/cfn-lint deploy/lambda/template.yaml

# The figures of journal/details-nat.md.
.PHONY: nat-table
nat-table:
	cd test && go run ./links/measure table

# The simulator on a million seeds of each setup: a few hours of CPU.
.PHONY: simulate
SEEDS := 1000000
CORES := 12

simulate:
	GOMAXPROCS=$(CORES) GOGC=400 nice go test -count=1 -timeout 0 -v ./internal/sim -run TestSeeds -seeds $(SEEDS) $(FLAGS)

# Every kind of join on random schemas, by both plans on 1, 7 and 64 workers.
.PHONY: kinds
kinds: $(VENV)/pytest
	cd test && $(GO_TEST) ./endtoend -run TestKindsOfJoin -every-kind -seeds 4 $(FLAGS)

# Tables that are hard on a worker's memory, by both plans: see journal/details-join.md. Then the jobs that once killed or outlasted real workers.
.PHONY: memory
memory: $(VENV)/pytest $(VENV)/versitygw
	cd test && $(GO_TEST) ./endtoend -run TestNoWorkerIsKilledForItsMemory -parallel 2 -all-shapes
	cd test && $(GO_TEST) ./memory -parallel 3 -scripts '*'

# Every kind of join under faults, on tables of ten times the workers' memory: up to an hour.
.PHONY: spilling
spilling:
	$(FAULTS) -timeout 2h -run TestFaults/^spilled -times-memory 10

# Drawn tables, joined by Lockstep and by DuckDB, with the worst ratios last: FLAGS=--help says more.
.PHONY: cliffs
cliffs: build $(VENV)/pytest
	$(VENV)/python bench/cliffs.py $(FLAGS)

# The statements of examples/night and TPC-H's, by Lockstep and by DuckDB: FLAGS=--help says more.
.PHONY: queries
queries: build $(VENV)/pytest
	$(VENV)/uv pip install -q --python $(VENV)/python tpchgen-cli==4.0.0
	$(VENV)/python bench/queries.py $(FLAGS)

# About 20,000 drawn queries against DuckDB, a quarter of them with too little memory.
.PHONY: drawn-queries
drawn-queries:
	cd test && go test -count=1 -timeout 0 ./queries -run TestDrawnQueriesAreAnswered -seeds 480 $(FLAGS)

# --launcher under a real Slurm, and those of its examples whose tools are on the PATH. The script says what it needs.
.PHONY: slurm
slurm: $(VENV)/pytest
	$(VENV)/pip install -q --force-reinstall --no-deps ./python
	test/slurm/with-slurm.sh $(VENV)/pytest -q -rs -p no:cacheprovider python/tests/test_launcher.py
