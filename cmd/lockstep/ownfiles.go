package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lockstep/internal/lazy"
	"lockstep/internal/python"
	"lockstep/internal/report"
)

// checkNoProgramsInput is checkNoInput for run. A program may read a file of any kind, and only its
// own code may know which. So a file that holds anything is written only if the same flag has made it.
func checkNoProgramsInput(cmd *cobra.Command, flags *pflag.FlagSet, flag, file string) error {
	if cmd.Name() != "run" || file == "" {
		return nil
	}
	text, _ := flags.GetString("args")
	if slices.ContainsFunc(flags.Args(), func(program string) bool { return isPython(program) && python.Declares(program, text, file) }) {
		return refusal{fmt.Errorf("%s %s is among the program's inputs, which it would spoil: put it elsewhere", flag, file)}
	}
	if startOf(file) != "" && !isStandardStream(file) && !isWrittenBy(flag, file) {
		return refusal{fmt.Errorf("%s %s holds something else, which the program may read: remove it, or name another file", flag, file)}
	}
	return nil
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

// reportStart matches a report also if a full disk has cut it short.
var reportStart = lazy.Compile(`^{"status":"(succeeded|failed|refused)","reason":"`)

// isWrittenBy reports whether a file begins with a report or with an event, as the flag's would.
func isWrittenBy(flag, file string) bool {
	f, err := os.Open(file)
	if err != nil {
		return false
	}
	defer f.Close()
	text := bufio.NewReader(f)
	if start, _ := text.Peek(text.Size()); flag == "--report" && reportStart().Match(start) {
		return true
	}
	var first struct {
		Status             report.Status
		Event, Incarnation json.RawMessage
	}
	_ = json.NewDecoder(text).Decode(&first) // Anything else leaves it empty.
	if flag == "--events" {
		return first.Event != nil && first.Incarnation != nil
	}
	return slices.Contains([]report.Status{report.Succeeded, report.Failed, report.Refused}, first.Status)
}
