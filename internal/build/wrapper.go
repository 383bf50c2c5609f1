package build

import (
	"bytes"
	"context"
	"debug/buildinfo"
	"fmt"
	"io"
	"os/exec"
	"runtime/debug"
	"slices"
	"time"
)

// Question is the arguments to which a program gives its Answer.
var Question = []string{"coordinator", "--build"}

const (
	answerWords = "\nlockstep build "
	// answerTimeout allows for a wrapper that compiles its program.
	answerTimeout = 5 * time.Minute
)

// Answer says which executable this process is.
func Answer(w io.Writer) {
	hash, _ := Own() // What it cannot read, it cannot show.
	fmt.Fprintf(w, answerWords+"%s\n", hash)
}

// Behind returns the hash of the executable that runs when a file is started. That is the file itself,
// unless it is a wrapper, such as a script. Only starting one can show what it starts, or which shared libraries it gets.
func Behind(ctx context.Context, name string) (string, error) {
	file, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	if _, needed := linksOf(file); len(needed) > 0 || !hasLockstep(file) {
		ctx, cancel := context.WithTimeout(ctx, answerTimeout)
		defer cancel()
		cmd := exec.CommandContext(ctx, file, Question...)
		cmd.WaitDelay = time.Second
		printed, _ := cmd.Output() // If it starts no program, the job will say so.
		_, answer, _ := bytes.Cut(printed, []byte(answerWords))
		if hash, _, _ := bytes.Cut(answer, []byte("\n")); len(hash) > 0 {
			return string(hash), nil
		}
	}
	return Of(file)
}

func hasLockstep(executable string) bool {
	info, err := buildinfo.ReadFile(executable)
	return err == nil && slices.ContainsFunc(append(info.Deps, &info.Main), func(m *debug.Module) bool { return m.Path == "lockstep" })
}
