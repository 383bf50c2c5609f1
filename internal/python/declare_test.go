package python

import (
	"fmt"
	"strings"
	"testing"
)

func TestACommentIsADeclarationOrIsRefusedIfItLooksLikeOne(t *testing.T) {
	const a = "# lockstep-input: a\n"
	for program, want := range map[string]string{
		"x = 1":                              "[]",
		"# lockstep-input:":                  "[]",
		"\ufeff#lockstep-input: \t\r\n":      "[]",
		"x = (\n  " + a + ")\r" + a:          "[a]",
		"# lockstep-input: /lockstep_x/b #c": "[/lockstep_x/b #c]",
		"#!/lockstep-env/python\n" + a:       "[a]",
		"# lockstep run p.py # it's\n" + a:   "[a]",

		"'# lockstep-inputs: b'\n" + a:                           "[a]",
		"'''\n# lockstep-input: b\n'' \\''' #lockstep_'''\n" + a: "[a]",
		`r"\"# lockstep_", '\\'` + "\n" + a:                      "[a]",
		`f"{d["#lockstep_"]:#x} {{ #lockstep_"` + "\n" + a:       "[a]",
		`f"{x:'>{w}}{ {1: 2}[1] }\N{DASH}\{x}"` + "\n" + a:       "[a]",
		`x = 1 if"{"else 2` + "\n" + a:                           "[a]",

		a + "# lockstep-inputs: b":             "line 2",
		a + "\r\n# lockstep_input: b":          "line 3",
		"# Lockstep-Input: b":                  "line 1",
		"# lockstep input: b":                  "line 1",
		"# lockstep–input: b":                  "line 1",
		"# lockstep-input b":                   "line 1",
		"## lockstep-input: b":                 "line 1",
		"'''\n'''\nx = '#'  # lockstep-input:": "line 3",
		"f'''{x # lockstep-input: b\n}'''":     "line 1",
	} {
		urls, err := Source{Main: "p", Modules: map[string]Module{"p": {"p.py", []byte(program)}}}.declarations()
		if got := fmt.Sprint(urls, err); !strings.Contains(got, want) || (err != nil) != strings.HasPrefix(want, "line") {
			t.Errorf("%q gives %s, not %s", program, got, want)
		}
	}
}
