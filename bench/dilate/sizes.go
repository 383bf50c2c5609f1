package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"regexp"
	"slices"
	"strings"
)

// A worker of the model has a part of the rows, and the same part of the link and the CPU. So that it takes the same
// steps at the same times as a worker of the main job, these constants shrink with it. Each pattern stands for
// all constants of such a name, in any package, and must find one. One that begins with ? need not,
// which is for constants that only some versions have.
var shrunk = []string{
	// Every size that the engine states in these units: waves, rounds, row groups and buffers.
	"MiB|GiB",
	// The engine's other sizes. A piece, which one rank sends to one other, has its full size.
	"leastWaste", "requestBytes", "cheapFetch", "RoomyColumn", "groupRows", "regroupRows",
	// Parts of uploads and downloads.
	"[sS]mallestPart", "[lL]argestPart", "[cC]hunkSize", "[aA]headPart", "[pP]rogressBytes", "?leastBurst",
	// Memory that a worker touches whatever it needs.
	"hugeHeap",
	// Bytes a second.
	"[cC]onnectionRate", "compressBelow", "coreRate", "ratePerStoreConn", "leastRate", "?briskLink", "?MachineRate",
}

// These go by the number of workers: the model has its share of a prefix's requests, and the topology of 1,000.
var shared = []string{"?pointersPerSecond", "[pP]refix(Reads|Writes)", "gridFrom|gridAlwaysFrom", "?shortcutsUpTo", "?MachineRate"}

// These are waits that grow with the ranks. The model waits as long as 1,000 would.
var perRank = []string{"(hop|reconnect|gap|rest|wait|lone|deal|grace|hold|turn)PerRank"}

const mainWorkers = 1000

// cpuAllowance is how many times its part of Lambda's CPU a worker gets. Its start, its requests and its buffers do not
// shrink with its rows, so a sixteenth of the rows takes about an eighth of the CPU time.
const cpuAllowance = 2

// platformEdits give a job what it would have on Lambda.
func platformEdits(shrink int) []edit {
	return []edit{
		// bench/hollow stands for Amazon's S3, and has the waits itself.
		begin(`func [iI]sAmazons\(`, "if true { return true }"),
		begin(`func describeStore\(`, "if true { return true, false }"),
		begin(`func modelStore\(`, "wanted = false"),
		// By this, as on Lambda, its requests show that they are a worker's.
		{`\tenv\["AWS_LAMBDA_FUNCTION_NAME"\] = Function\n`, `${0}env["AWS_EXECUTION_ENV"] = "AWS_Lambda_provided";`},
		// The planner does not know that the workers share a machine, and takes their cores to be as slow as their links.
		begin(`func \(l Limits\) OnThisMachine\(`, "if true { return l }"),
		{`(func \(m Model\) cores\(\) float64 \{\s+return )(.*?)(\s+}\n)`, fmt.Sprintf("${1}(${2}) / %d${3}", shrink)},
		{`min\(float64\(sv\.config\.Memory\)/limits\.MemoryPerCore, maxCPUs\)`, fmt.Sprintf("${0} * %d / %d", cpuAllowance, shrink)},
		// Every run has the same cold starts, at even steps through their distribution, so that runs can be compared.
		{`func \(c \*Config\) coldStart\(.*\) time\.Duration \{\n`, `${0}
	coldStarts.Lock()
	defer coldStarts.Unlock()
	coldStarts.n++
	const stride = 37 // has no factor in common with the number of workers, so each step is taken once
	from, to := limits.FastestStart, limits.UsualStart
	at := (float64(coldStarts.n*stride%c.Workers) + 0.5) / float64(c.Workers) / (1 - limits.SlowShare)
	if at > 1 {
		from, to, at = limits.UsualStart, limits.SlowestStart, (at-1)*(1-limits.SlowShare)/limits.SlowShare
	}
	return time.Duration((from + at*(to-from)) * float64(time.Second))
}

var coldStarts struct {
	sync.Mutex
	n int
}

func (c *Config) drawnColdStart(draws *rand.Rand) time.Duration {
`},
	}
}

func (t tree) scale(shrink, workers int) (err error) {
	for _, name := range shrunk {
		err = errors.Join(err, t.scaleConstants(name, fmt.Sprintf("/ %d", shrink)))
	}
	for _, name := range shared {
		err = errors.Join(err, t.scaleConstants(name, fmt.Sprintf("* %d / %d", workers, mainWorkers)))
	}
	for _, name := range perRank {
		err = errors.Join(err, t.scaleConstants(name, fmt.Sprintf("* %d / %d", mainWorkers, workers)))
	}
	return err
}

// scaleConstants applies an operation to the constants that a pattern names. One that is
// made of a scaled constant is left alone, since it follows that.
func (t tree) scaleConstants(name, operation string) error {
	name, found := strings.CutPrefix(name, "?")
	whole := regexp.MustCompile("^(?:" + name + ")$")
	for _, f := range t {
		if !slices.ContainsFunc(mustHave(name), func(word string) bool { return strings.Contains(f.text, word) }) {
			continue
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), f.path, f.text, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, value := range slices.Backward(constantsNamed(parsed, whole)) {
			found = true
			if from, to := value.Pos()-parsed.FileStart, value.End()-parsed.FileStart; !follows(value) {
				f.text, f.changed = fmt.Sprintf("%s(%s) %s%s", f.text[:from], f.text[from:to], operation, f.text[to:]), true
			}
		}
	}
	if !found {
		return fmt.Errorf("no constant is called %s", name)
	}
	return nil
}

var choices = regexp.MustCompile(`\[.*?\]|\(.*?\)`)

// mustHave returns words of which a file has one if a pattern names something in it. It saves parsing the others.
func mustHave(name string) []string { return strings.Split(choices.ReplaceAllString(name, ""), "|") }

func constantsNamed(f *ast.File, name *regexp.Regexp) (values []ast.Expr) {
	for node := range ast.Preorder(f) {
		if d, ok := node.(*ast.GenDecl); ok && d.Tok == token.CONST {
			for _, spec := range d.Specs {
				for i, value := range spec.(*ast.ValueSpec).Values {
					if name.MatchString(spec.(*ast.ValueSpec).Names[i].Name) && !isSmall(value) {
						values = append(values, value)
					}
				}
			}
		}
	}
	return values
}

// isSmall tells a divisor or a count from a size that happens to have the same name.
func isSmall(value ast.Expr) bool {
	number, ok := value.(*ast.BasicLit)
	return ok && len(number.Value) <= len("99")
}

var scaled = regexp.MustCompile("^(?:" + strings.ReplaceAll(strings.Join(slices.Concat(shrunk, shared, perRank), "|"), "?", "") + ")$")

// follows reports whether an expression uses a constant that is scaled itself.
func follows(value ast.Expr) bool {
	for node := range ast.Preorder(value) {
		if name, ok := node.(*ast.Ident); ok && scaled.MatchString(name.Name) {
			return true
		}
	}
	return false
}
