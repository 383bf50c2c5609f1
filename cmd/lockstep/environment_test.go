package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
)

func TestAFlagBeatsTheEnvironmentWhichBeatsTheFile(t *testing.T) {
	file := filepath.Join(t.TempDir(), "settings")
	os.WriteFile(file, []byte("# a comment\nLOCKSTEP_A=file\nLOCKSTEP_B=file\nexport LOCKSTEP_C_D=\"fi=le\"\n"), 0o600)
	t.Setenv("LOCKSTEP_A", "environment")
	t.Setenv("LOCKSTEP_B", "environment")
	t.Cleanup(func() { os.Unsetenv("LOCKSTEP_C_D") })

	cmd := &cobra.Command{}
	flags := cmd.Flags()
	flags.String(envFileFlag, "", "")
	a, b, c := flags.String("a", "", ""), flags.String("b", "", ""), flags.String("c-d", "", "")
	flags.Parse([]string{"--a", "flag", "--" + envFileFlag, file})
	if err := fillFromEnvironment(cmd); err != nil {
		t.Fatal(err)
	}
	if *a != "flag" || *b != "environment" || *c != "fi=le" {
		t.Errorf("got %q, %q and %q", *a, *b, *c)
	}
}

func TestEverySettingCountsHoweverItsFileWasSaved(t *testing.T) {
	const text = "# nightly limits\nLOCKSTEP_MAX_COST=5 # dollars\nLOCKSTEP_ARGS=café\n"
	windows := strings.ReplaceAll(text, "\n", "\r\n")
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
	for form, saved := range map[string]string{"CR": strings.ReplaceAll(text, "\n", "\r"), "CRLF": windows, "BOM": "\ufeff" + text, "UTF-16": wide} {
		for _, name := range []string{"LOCKSTEP_MAX_COST", "LOCKSTEP_ARGS"} {
			t.Setenv(name, "") // so that it is put back
			os.Unsetenv(name)
		}
		file := filepath.Join(t.TempDir(), "settings")
		os.WriteFile(file, []byte(saved), 0o600)
		err := loadEnvironment(file, variablesOf(rootCommand()))
		if cost, args := os.Getenv("LOCKSTEP_MAX_COST"), os.Getenv("LOCKSTEP_ARGS"); err != nil || cost != "5" || args != "café" {
			t.Errorf("%s gave %q and %q: %v", form, cost, args, err)
		}
	}
}

func TestABadLineIsNamedButNotShown(t *testing.T) {
	file := filepath.Join(t.TempDir(), "settings")
	os.WriteFile(file, []byte("\nhunter2\n"), 0o600)
	if err := loadEnvironment(file, variablesOf(rootCommand())); err == nil || !strings.Contains(err.Error(), "line 2") || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("the error is %v", err)
	}
}

func TestAMisspeltSettingIsRefused(t *testing.T) {
	known := variablesOf(rootCommand())
	for name, advice := range map[string]string{
		"LOCKSTEP_LINKRATE": "LOCKSTEP_LINK_RATE?", "LOKSTEP_LAMBDA": "LOCKSTEP_LAMBDA?", "lockstep_secret": "LOCKSTEP_SECRET?",
		"LOCKSTEP_ADVERTISE ": "LOCKSTEP_ADVERTISE?", "LOCKSTEP_BANDWIDTH": "named after a flag",
		"AWS_ENDPOINT_URL_S3 ": "no space", "A\x00": "UTF-8",
	} {
		file := filepath.Join(t.TempDir(), "settings")
		os.WriteFile(file, []byte(name+"=1\n"), 0o600)
		if err := loadEnvironment(file, known); err == nil || !strings.Contains(err.Error(), advice) {
			t.Errorf("%q gave %v", name, err)
		}
	}
	for _, name := range []string{"LOCKSTEP_SECRET", "LOCKSTEP_MAX_WORKERS", "LOCKSTEP_ALL_TO_ALL", "AWS_REGION"} {
		if err := checkSpelling(name, known); err != nil {
			t.Error(err)
		}
	}
}

func TestASettingThatWouldBeDroppedIsRefused(t *testing.T) {
	t.Setenv("LOCKSTEP_LEFT_WHERE", "")
	t.Setenv("LOCKSTEP_ENV_FILE", "the first")
	for text, advice := range map[string]string{"LOCKSTEP_LEFT_WHERE=k < 10": "unset", "LOCKSTEP_ENV_FILE=/etc/site.env": "one file", "LOCKSTEP_RUN_ID=tonight": "every run"} {
		file := filepath.Join(t.TempDir(), "settings")
		os.WriteFile(file, []byte(text), 0o600)
		if err := loadEnvironment(file, variablesOf(rootCommand())); err == nil || !strings.Contains(err.Error(), advice) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestAValueLosesOnlyThePairOfQuotesAroundIt(t *testing.T) {
	for written, want := range map[string]string{
		`"a" = "b"`: `"a" = "b"`, `"a","b c"`: `"a","b c"`, `'a b' 'c'`: `'a b' 'c'`, `'f = 'PASS''`: `f = 'PASS'`, `"{"a": 1}"`: `{"a": 1}`, `""a" > 1"`: `"a" > 1`,
		`"f = 'PASS'"`: `f = 'PASS'`, `f = 'PASS'`: `f = 'PASS'`, `'"a"'`: `"a"`, `"a" = 'b'`: `"a" = 'b'`, `"`: `"`, `''`: ``,
		`8GiB  # it's enough`: `8GiB`, "\"a b\"\t# say \"hi\"": `a b`, `"key=" # "x"`: `key=`, ` # nothing`: ``, `a#b`: `a#b`,
		`/data/bob's # his`: `/data/bob's`, `#a`: `#a`, ` /out`: `/out`, ` " a" # b`: ` a`, "'a #b'\r": `a #b`,
		`f = 'lot #1' # the first`: `f = 'lot #1'`, `"a # b"`: `a # b`, `"{"a": "lot #1"}"`: `{"a": "lot #1"}`,
	} {
		t.Setenv("LOCKSTEP_ARGS", "") // so that it is put back
		os.Unsetenv("LOCKSTEP_ARGS")
		file := filepath.Join(t.TempDir(), "settings")
		os.WriteFile(file, []byte("LOCKSTEP_ARGS="+written), 0o600)
		if err := loadEnvironment(file, variablesOf(rootCommand())); err != nil || os.Getenv("LOCKSTEP_ARGS") != want {
			t.Errorf("%s is %s: %v", written, os.Getenv("LOCKSTEP_ARGS"), err)
		}
	}
}
