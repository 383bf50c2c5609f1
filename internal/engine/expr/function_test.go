package expr

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "write docs/functions.md")

func TestTheListOfFunctionsIsCurrent(t *testing.T) {
	const path = "../../../docs/functions.md"
	text := "# Functions\n\n<!-- Made by go test ./internal/engine/expr -update -->\n\n" +
		"These are the functions and operators of [SQL](sql.md). Each gives the values, the type and the errors that it does in DuckDB.\n"
	for _, section := range Catalogue() {
		text += "\n## " + section.Title + "\n\n| Call | Other names | Notes |\n|---|---|---|\n"
		for _, e := range section.Entries {
			var aliases []string
			for _, alias := range e.Aliases {
				aliases = append(aliases, "`"+string(alias)+"`")
			}
			text += fmt.Sprintf("| `%s` | %s | %s |\n", strings.ReplaceAll(e.Usage, "|", `\|`), strings.Join(aliases, ", "), e.About)
		}
	}
	if *update {
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if have, err := os.ReadFile(path); string(have) != text {
		t.Errorf("%s is out of date (%v): run go test ./internal/engine/expr -update", path, err)
	}
}

func TestAnEntryThatLeavesSomethingUnsaidIsRefused(t *testing.T) {
	for want, forget := range map[string]func(*function){
		"":                           func(*function) {},
		"a treatment of meanings":    func(f *function) { f.Meaning = 0 },
		"a usage":                    func(f *function) { f.Usage = "" },
		"signatures":                 func(f *function) { f.forms = nil },
		"a kernel":                   func(f *function) { f.forms = append(formOf(nil, Double, Double), f.forms...) },
		"whether it may fail":        func(f *function) { f.fails = nil },
		"what it makes of NULL":      func(f *function) { f.lazy = compiler.in },
		"the digits of its decimals": func(f *function) { f.forms = functions["abs"].forms },
		"the size of its strings":    func(f *function) { f.bytes = nil },
	} {
		f := *functions["lower"]
		if forget(&f); f.lacks() != want {
			t.Errorf("an entry lacks %q, and is said to lack %q", want, f.lacks())
		}
	}
}
