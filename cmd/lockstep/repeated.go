package main

import (
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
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

// A onceValue is a text that is empty by default.
type onceValue struct{ pflag.Value }

func (v onceValue) Set(text string) error {
	if first := v.String(); first != "" && first != text {
		return errors.New("it was given twice, and only one can count: put the two together")
	}
	return v.Value.Set(text)
}
