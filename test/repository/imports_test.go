package repository_test

import (
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

// layers lists the packages from the top down. A package may import those in
// its own directory tree and those of lower layers, never its neighbours.
var layers = [][]string{
	{"cmd", "bench", "examples"},
	{"query"},
	{"join", "input", "internal/programs", "internal/python", "internal/report/htmlreport", "internal/sim"},
	{"internal/share", "internal/answer"},
	{"internal/engine"},
	{"internal/data/table"},
	{"internal/data/listing", "internal/data/annotation"},
	{"internal/data/hive", "internal/data/fit", "internal/data/arrow"},
	{"internal/data/parquet", "internal/data/text"},
	{"internal/data/columnar", "internal/data/rare", "internal/data/julian"},
	{"lab"},
	{"internal/lab"},
	{"locksteptest"},
	{""}, // package lockstep
	{"internal/platform/submit", "internal/platform/deploy", "internal/platform/estimate", "internal/report/display"},
	{"internal/platform/role"},
	{"internal/coordinator", "internal/worker"},
	{"internal/location", "internal/coordinator/machine"},
	{"internal/coordinator/detector"},
	{"internal/exchange", "internal/platform/launch", "internal/proto/control"},
	{"internal/net/mesh", "internal/joblog", "internal/python/library"},
	{"internal/net/rendezvous", "internal/net/relay", "internal/net/heal", "internal/net/storeroute", "internal/report"},
	{"internal/net/punch", "internal/net/listener", "internal/net/tunnel", "internal/net/route"},
	{"internal/proto/identity", "internal/report/event", "internal/net/socket", "internal/exactjson", "internal/leftover", "store"},
	{"internal/proto/wire", "internal/awserror", "internal/backlog", "internal/build", "internal/collector", "internal/limits", "internal/net/descriptors", "internal/proc", "internal/spent", "internal/watchdog", "python", "deploy"},
	{"internal/value", "internal/lazy"},
}

// publicOnly are the programs that show the public API to be enough. Of the
// internal packages they use only those in forTables, which are no part of the messaging layer.
var (
	publicOnly = []string{"examples", "join", "query", "internal/engine", "internal/programs"}
	forTables  = []string{"internal/data/", "internal/engine/", "internal/exactjson", "internal/lazy"}
)

func TestImportsPointDown(t *testing.T) {
	for from, imports := range importGraph(t) {
		top, depth := place(t, from)
		for _, to := range imports {
			otherTop, otherDepth := place(t, to)
			switch {
			case otherTop == top:
			case otherDepth <= depth:
				t.Errorf("%q imports %q, which is not below it", from, to)
			case otherTop == "internal/lab" && top != "cmd" && top != "lab" && top != "bench", otherTop == "lab" && top != "cmd" && from != "examples/submit":
				t.Errorf("%q imports the lab, which only those that start jobs may", from)
			case slices.Contains(publicOnly, top) && strings.HasPrefix(to, "internal/") && !slices.ContainsFunc(forTables, func(p string) bool { return strings.HasPrefix(to, p) }):
				t.Errorf("%q imports %q, but must do with the public API", from, to)
			}
		}
	}
}

func TestVerifySharesNoCodeWithTheJoin(t *testing.T) {
	// It runs as a program on a store, like any other, and is told its job in JSON. Package lazy only puts off regexp.MustCompile.
	allowed := []string{"", "store", "internal/exactjson", "internal/lazy"}
	for from, imports := range importGraph(t) {
		for _, to := range imports {
			const verify = "internal/programs/verify"
			if strings.HasPrefix(from, verify) && !strings.HasPrefix(to, verify) && !slices.Contains(allowed, to) {
				t.Errorf("%q imports %q", from, to)
			}
		}
	}
}

func TestComputingOnRowsNeedsNothingOfJobsOrStores(t *testing.T) {
	for pkg, unwanted := range map[string][]string{
		"./store/contract":       {"lockstep/internal/", "github.com/aws/"},
		"./internal/engine/expr": {"lockstep/internal/coordinator", "lockstep/store", "github.com/aws/"},
		"./internal/engine/key":  {"lockstep/internal/coordinator", "lockstep/store", "github.com/aws/", "lockstep/internal/engine/sql"},
	} {
		needed, err := exec.Command("go", "list", "-deps", pkg).Output()
		if err != nil {
			t.Fatal(err)
		}
		for _, prefix := range unwanted {
			if strings.Contains("\n"+string(needed), "\n"+prefix) {
				t.Errorf("%s depends on %s", pkg, prefix)
			}
		}
	}
}

// place returns the nearest entry of layers that pkg falls under, and its depth.
func place(t *testing.T, pkg string) (string, int) {
	for top := pkg; top != "."; top = path.Dir(top) {
		for depth, layer := range layers {
			if slices.Contains(layer, top) {
				return top, depth
			}
		}
	}
	t.Fatalf("%q has no place in the list of layers", pkg)
	return "", 0
}

// importGraph returns what each package imports from this module, tests
// aside, by path within the module.
func importGraph(t *testing.T) map[string][]string {
	listing, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	graph := map[string][]string{}
	for line := range strings.Lines(string(listing)) {
		var ours []string
		for pkg := range strings.FieldsSeq(line) {
			if module, within, _ := strings.Cut(pkg, "/"); module == "lockstep" {
				ours = append(ours, within)
			}
		}
		graph[ours[0]] = ours[1:]
	}
	return graph
}
