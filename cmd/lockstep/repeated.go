package main

import (
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// A flag may be given twice. Lists and filters then add up, and the later value of a setting replaces the
// earlier, as is usual. The rest are refused, since whoever repeats one of them expects both to count.
var givenOnce = []string{"args", envFileFlag, "faults", "requirements"}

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

// refuseRepeats applies givenOnce to cmd and the commands below it.
func refuseRepeats(cmd *cobra.Command) {
	for _, name := range givenOnce {
		if f := cmd.LocalFlags().Lookup(name); f != nil {
			f.Value = onceValue{f.Value}
		}
	}
	for _, below := range cmd.Commands() {
		refuseRepeats(below)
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
