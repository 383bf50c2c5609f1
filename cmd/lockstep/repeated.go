package main

import (
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lockstep/internal/engine/sql"
)

// A flag may be given twice. Lists and filters then add up, and the later value of a setting replaces the
// earlier, as is usual. The rest are refused, since whoever repeats one of them expects both to count.
var givenOnce = []string{"args", envFileFlag, "faults", "file", "requirements"}

// A filterFlag is an expression that is true where all that it was given are.
type filterFlag string

func (f *filterFlag) Type() string   { return "expression" }
func (f *filterFlag) String() string { return string(*f) }

func (f *filterFlag) Set(text string) error {
	switch {
	case *f == "":
		*f = filterFlag(text)
	case text != "":
		*f = "(" + *f + ") AND (" + filterFlag(text) + ")"
	}
	return nil
}

// dropNothing keeps the flags of cmd, and of the commands below it, from losing a part of what they are given.
func dropNothing(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		switch {
		case slices.Contains(givenOnce, f.Name):
			f.Value = onceValue{f.Value}
		case f.Value.Type() == "stringSlice":
			f.Value, f.DefValue = listValue{f.Value}, strings.TrimPrefix(f.DefValue, "[]") // The help shows no empty default.
		}
		if f.Name == "on" {
			f.Value = keysValue{f.Value}
		}
	})
	for _, below := range cmd.Commands() {
		dropNothing(below)
	}
}

// A listValue takes a list of several lines as if each were given by itself. pflag reads only the first.
type listValue struct{ pflag.Value }

func (v listValue) Set(text string) error {
	lines := csv.NewReader(strings.NewReader(text))
	lines.FieldsPerRecord = -1
	for from := int64(0); ; from = lines.InputOffset() {
		if _, err := lines.Read(); errors.Is(err, io.EOF) && from > 0 {
			return nil
		}
		// pflag knows an empty list, and reports what is malformed.
		if err := v.Value.Set(text[from:lines.InputOffset()]); err != nil || text == "" {
			return err
		}
	}
}

// A keysValue is a listValue whose items may be SQL. It keeps an expression's double quotes and line breaks from being read as those of CSV.
type keysValue struct{ pflag.Value }

func (v keysValue) Set(text string) error {
	lines := csv.NewReader(strings.NewReader(text))
	lines.FieldsPerRecord = -1
	records, err := lines.ReadAll()
	names, keys := slices.Concat(records...), expressionsOf(text)
	// Pieces that have lost nothing stay apart, since they may be names. The planner puts them together if they are not.
	if keys == nil || err == nil && (len(names) <= len(keys) || strings.Join(names, ",") == text || !strings.ContainsAny(text, "([")) {
		return v.Value.Set(text)
	}
	for i, key := range keys {
		keys[i] = `"` + strings.ReplaceAll(key, `"`, `""`) + `"`
	}
	return v.Value.Set(strings.Join(keys, ","))
}

// expressionsOf returns the items of a list in SQL, or nil if a text is none.
func expressionsOf(text string) (all []string) {
	for {
		key, err := sql.ParseKey(text)
		if err != nil {
			return nil
		}
		if all = append(all, key.Text); key.Text == text {
			return all
		}
		text = text[len(key.Text)+1:]
	}
}

// A onceValue is a text that is empty by default.
type onceValue struct{ pflag.Value }

func (v onceValue) Set(text string) error {
	if first := v.String(); first != "" && first != text {
		return errors.New("it was given twice, and only one can count: put the two together")
	}
	return v.Value.Set(text)
}
