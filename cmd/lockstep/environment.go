package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"lockstep/internal/lazy"
	"lockstep/internal/platform/role"
	"lockstep/internal/proto/identity"
	"lockstep/internal/python/library"
)

const envFileFlag = "env-file"

// fillFromEnvironment sets the flags that the command line left out.
func fillFromEnvironment(cmd *cobra.Command) error {
	flags := cmd.Flags()
	var errs []error
	if path := cmp.Or(flags.Lookup(envFileFlag).Value.String(), os.Getenv(role.VariableFor(envFileFlag))); path != "" {
		errs = append(errs, loadEnvironment(path, variablesOf(cmd.Root())))
	}
	flags.VisitAll(func(f *pflag.Flag) {
		name := role.VariableFor(f.Name)
		value := os.Getenv(name)
		if f.Changed || value == "" {
			return
		}
		if err := flags.Set(f.Name, value); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", name, err))
		}
		_ = flags.SetAnnotation(f.Name, fromVariable, []string{name}) // The flag exists.
	})
	return errors.Join(errs...)
}

// fromVariable annotates a flag that was not on the command line.
const fromVariable = "variable"

func isFromVariable(cmd *cobra.Command, flag string) bool {
	return cmd.Flags().Lookup(flag).Annotations[fromVariable] != nil
}

// loadEnvironment sets the variables in a file of NAME=value lines, but not
// those that are set already. A secret kept there stays out of ps.
func loadEnvironment(path string, known []string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text); err != nil { // PowerShell writes UTF-16.
		return fmt.Errorf("%s: %w", path, err)
	}
	const shown = 3
	var errs []error // The lines after a bad one are read too, since one may say where to report it.
	values := map[string]string{}
	for n, line := range lineEnd().Split(string(text), -1) {
		line = strings.TrimPrefix(strings.TrimSpace(line), "export ")
		if line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		if err := loadSetting(line, known, values); err != nil {
			errs = append(errs, fmt.Errorf("line %d of %s: %w", n+1, path, err))
		}
	}
	return errors.Join(errs[:min(len(errs), shown)]...)
}

var lineEnd = lazy.Compile(`\r\n?|\n`)

// loadSetting adds one to values, which has those of the earlier lines.
func loadSetting(line string, known []string, values map[string]string) error {
	name, value, found := strings.Cut(line, "=")
	if !found || name == "" {
		return errors.New("it is not NAME=value")
	}
	if err := checkSpelling(name, known); err != nil {
		return err
	}
	value = unquote(strings.TrimSpace(withoutComment(value)))
	first, twice := values[name]
	exported, isExported := os.LookupEnv(name)
	switch values[name] = value; {
	case strings.ContainsAny(name, " \t\x00"):
		return errors.New("it is not NAME=value, in UTF-8 and with no space before the =")
	case name == role.VariableFor(envFileFlag):
		return errors.New("it names a file of settings, and only one file is read: copy that one's lines here")
	case name == role.VariableFor(runIDFlag):
		return fmt.Errorf("%s names one run, and this file would give it to every run: remove the line, and give --%s", name, runIDFlag)
	case twice && first != value && slices.Contains(known, name):
		return fmt.Errorf("it gives %s a second value, and only one can count", name)
	case isExported && exported == "" && value != "" && slices.Contains(known, name):
		return fmt.Errorf("%s is also in the environment, but empty: unset it there for this line to count, or remove the line", name)
	case isExported:
		return nil
	}
	return os.Setenv(name, value)
}

// beforeComment matches a value up to a # that follows a space, outside quotes. An apostrophe within a word opens none.
var beforeComment = lazy.Compile(`^((?:"[^"]*"|'[^']*'|\b'\b|[^"'])*?)\s+#`)

func withoutComment(value string) string {
	if before := beforeComment().FindStringSubmatch(value); before != nil && (unquote(value) == value || unquote(before[1]) != before[1]) {
		return before[1]
	}
	return value
}

// closedEarly matches a value whose first quote is around its first word alone, as in "a" = "b" or "a","b".
var closedEarly = lazy.Compile(`^("[^"]*[^" ,=]"|'[^']*[^' ,=]')[ ,=]`)

// unquote takes off a pair of quotes that is around the whole of a value.
func unquote(value string) string {
	if n := len(value) - 1; n > 0 && value[0] == value[n] && (value[0] == '"' || value[0] == '\'') && !closedEarly.MatchString(value) {
		return value[1:n]
	}
	return value
}

// variablesOf returns those that cmd or any command below it reads, since one
// file may serve them all.
func variablesOf(cmd *cobra.Command) []string {
	names := []string{identity.SecretVariable, library.Variable}
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) { names = append(names, role.VariableFor(f.Name)) })
	for _, below := range cmd.Commands() {
		names = append(names, variablesOf(below)...)
	}
	return names
}

// checkSpelling refuses a name that was meant for Lockstep and would be ignored.
// Other names, such as the AWS settings, pass.
func checkSpelling(name string, known []string) error {
	const mostTypos = 2
	typos := func(other string) int { return levenshtein.ComputeDistance(strings.ToUpper(name), other) }
	nearest := slices.MinFunc(known, func(a, b string) int { return typos(a) - typos(b) })
	switch {
	case name == nearest:
		return nil
	case typos(nearest) <= mostTypos:
		return fmt.Errorf("%q is not a setting: did you mean %s?", name, nearest)
	case strings.HasPrefix(strings.ToUpper(name), role.VariableFor("")):
		return fmt.Errorf("%q is not a setting: each is named after a flag, as %s is after --link-rate", name, role.VariableFor("link-rate"))
	}
	return nil
}
