package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestEveryWaitIsSlower(t *testing.T) {
	dir := t.TempDir()
	if err := run("../..", dir, 16, 64); err != nil {
		t.Fatal(err)
	}
	program := filepath.Join(dir, "clocks")
	if printed, err := exec.Command("go", "build", "-overlay", filepath.Join(dir, "overlay.json"), "-o", program, "testdata/clocks.go").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, printed)
	}
	cmd := exec.Command(program)
	cmd.Env = append(os.Environ(), "DILATE=5,0")
	printed, err := cmd.CombinedOutput()
	if want := strings.Repeat("true true\n", 5) + "true\n35 <nil>\n"; err != nil || string(printed) != want {
		t.Errorf("it ended with %v, and printed\n%sand not\n%s", err, printed, want)
	}
}

func TestAConstantShrinksOnceWhereverItIs(t *testing.T) {
	source := tree{{text: "package p\nconst MiB, other = 1 << 20, 1 << 20\nconst largestPart = 52 * MiB\nfunc f() { const largestPart = 5e6 }\nconst aheadPart = 16\n"}}
	for _, name := range []string{"MiB|GiB", "[lL]argestPart"} {
		if err := source.scaleConstants(name, "/ 4"); err != nil {
			t.Fatal(err)
		}
	}
	if want := "package p\nconst MiB, other = (1 << 20) / 4, 1 << 20\nconst largestPart = 52 * MiB\nfunc f() { const largestPart = (5e6) / 4 }\nconst aheadPart = 16\n"; source[0].text != want {
		t.Errorf("got\n%s", source[0].text)
	}
	if source.scaleConstants("aheadPart", "/ 4") == nil || source.apply([]edit{{"gone", ""}}) == nil || source.apply([]edit{{"const", ""}}) == nil {
		t.Error("a rule that finds no size, no code or too much code is no error")
	}
}
