package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lockstep/internal/lazy"
	"lockstep/internal/python"
	"lockstep/internal/report"
	"lockstep/store"
)

// checkOwnFile refuses a file that --report, --events, --profile or --html must not write.
func checkOwnFile(cmd *cobra.Command, flags *pflag.FlagSet, flag, file, out string) error {
	if file == "" {
		return nil
	}
	if err := checkOutside(cmd, flag, file, out); err != nil {
		return err
	}
	if isNamedInput(flags, file) {
		return refusal{fmt.Errorf("%s %s is an input, which it would spoil: put it elsewhere", flag, file)}
	}
	text, _ := flags.GetString("args")
	if cmd.Name() == "run" && slices.ContainsFunc(flags.Args(), func(program string) bool { return isPython(program) && python.Declares(program, text, file) }) {
		return refusal{fmt.Errorf("%s %s is among the program's inputs, which it would spoil: put it elsewhere", flag, file)}
	}
	// A table's files are not known until its job has listed them, and a program may read any file.
	if hasText(file) && !isStandardStream(file) && !isWrittenBy(flag, file) {
		return refusal{fmt.Errorf("%s %s holds something else, which may be an input that it would spoil: remove it, or name another file", flag, file)}
	}
	return nil
}

// checkOutside refuses a file of the command's own in the output location, where it would spoil an output
// or stop a job. That does not go for the directory above gen's tables, nor for a hidden file in another engine's output.
func checkOutside(cmd *cobra.Command, flag, file, out string) error {
	if cmd.Name() == "gen" || out == "" {
		return nil
	}
	foreign, _ := cmd.Flags().GetBool("rows-only")
	below, inside := strings.CutPrefix(store.Canonical(file)+"/", store.Canonical(out)+"/")
	if hidden := strings.Contains("/"+below, "/_") || strings.Contains("/"+below, "/."); inside && (!foreign || !hidden) {
		return refusal{fmt.Errorf("%s %s lies in %s, which must hold nothing but the output: put it elsewhere", flag, file, out)}
	}
	return nil
}

// inputFlags may name a file that a command reads.
var inputFlags = []string{"left", "right", "file", "args", "faults", envFileFlag}

// isNamedInput reports whether the command line names a regular file as an input.
func isNamedInput(flags *pflag.FlagSet, file string) bool {
	info, err := os.Stat(file)
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	isIt := func(path string) bool {
		input, err := os.Stat(store.Absolute(strings.TrimPrefix(path, "@")))
		return err == nil && os.SameFile(input, info)
	}
	inputs := slices.Clone(flags.Args())
	for _, name := range inputFlags {
		if f := flags.Lookup(name); f != nil {
			inputs = append(inputs, f.Value.String())
		}
	}
	if f := flags.Lookup("table"); f != nil {
		for _, given := range f.Value.(interface{ GetSlice() []string }).GetSlice() {
			_, url, _ := strings.Cut(given, "=")
			inputs = append(inputs, url)
		}
	}
	return slices.ContainsFunc(inputs, func(path string) bool {
		options := strings.LastIndexByte(path, '#')
		return isIt(path) || options > 0 && isIt(path[:options])
	})
}

// hasText reports whether a file is regular and not empty.
func hasText(file string) bool {
	info, err := os.Stat(file)
	return err == nil && info.Mode().IsRegular() && info.Size() > 0
}

// isStandardStream reports whether a name such as /dev/stdout leads to a file that the command prints to anyway.
func isStandardStream(file string) bool { return standardStream(file) != nil }

// standardStream returns nil unless it is such a regular file.
func standardStream(file string) *os.File {
	info, _ := os.Stat(file) // Nil is the same as no file.
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if own, _ := stream.Stat(); os.SameFile(info, own) && own.Mode().IsRegular() {
			return stream
		}
	}
	return nil
}

// writeOwnFile replaces a file's text. To a standard stream it adds, since that may be a log of the user's.
func writeOwnFile(file string, data []byte) error {
	if stream := standardStream(file); stream != nil {
		_, err := stream.Write(data)
		return err
	}
	return os.WriteFile(file, data, 0o666)
}

// cutReport matches a report that a full disk has cut short.
var cutReport = lazy.Compile(`^{"status":"(succeeded|failed|refused)","reason":"[^\n]*$`)

var htmlStart = lazy.Compile(`^(?i)<!doctype html`)

// isWrittenBy reports whether a file holds one report, or begins with an event or a page, as the flag's would.
func isWrittenBy(flag, file string) bool {
	f, err := os.Open(file)
	if err != nil {
		return false
	}
	defer f.Close()
	if flag == "--html" {
		return htmlStart().MatchReader(bufio.NewReader(f))
	}
	var first map[string]json.RawMessage
	values := json.NewDecoder(f)
	err = values.Decode(&first) // Anything else leaves it empty.
	switch {
	case flag != "--report":
		return flag == "--events" && first["event"] != nil && first["incarnation"] != nil
	case err != nil:
		_, err := f.Seek(0, io.SeekStart)
		return err == nil && cutReport().MatchReader(bufio.NewReader(f))
	}
	// Rows of JSON may have a status too. A report of any release has ranks, and an excerpt of one has no other names than ours.
	text, _ := json.Marshal(first) // It was read from JSON.
	strict := json.NewDecoder(bytes.NewReader(text))
	strict.DisallowUnknownFields()
	var r report.Report
	isOurs := strict.Decode(&r) == nil || first["ranks"] != nil
	return isOurs && slices.Contains([]report.Status{report.Succeeded, report.Failed, report.Refused}, r.Status) && !values.More()
}
