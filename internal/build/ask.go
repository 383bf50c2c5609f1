package build

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"time"

	"lockstep/internal/value"
)

// replyWords set a reply apart from whatever else a program or its wrapper prints.
const replyWords = "\nlockstep reply "

// ErrNoReply is the error of an executable that has ended in order, and not replied.
var ErrNoReply = errors.New("it did not reply")

// ErrOlder is the error of an executable that says which it is, as those of 0.1.0 do, and takes no question.
var ErrOlder = errors.New("it was built with an earlier release of Lockstep, which would ignore --run-id")

// Ask starts an executable with the Question, sends it a value, and decodes the one that it gives to [Reply].
// log gets the lines that it prints on its standard error.
func Ask(ctx context.Context, executable string, question, reply any, log func(line string)) error {
	data, err := value.Encode(question)
	if err != nil {
		return err
	}
	var complaints strings.Builder
	cmd := exec.CommandContext(ctx, executable, Question...)
	cmd.Stdin, cmd.Stderr, cmd.WaitDelay = bytes.NewReader(data), &complaints, time.Second
	printed, err := cmd.Output()
	for line := range strings.Lines(complaints.String()) {
		log(strings.TrimSuffix(line, "\n"))
	}
	if err != nil && !errors.Is(err, exec.ErrWaitDelay) { // A process that it has started may outlive it.
		return cmp.Or(context.Cause(ctx), err)
	}
	_, rest, found := bytes.Cut(printed, []byte(replyWords))
	if !found && bytes.Contains(printed, []byte(answerWords)) {
		return ErrOlder
	} else if !found {
		return ErrNoReply
	}
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	if data, err = base64.StdEncoding.AppendDecode(nil, line); err != nil {
		return err
	}
	return value.Decode(data, reply)
}

// Reply is the other side of [Ask]. If no value has come, it replies with unasked.
func Reply[Q, R any](in io.Reader, out io.Writer, unasked R, answer func(Q) R) error {
	data, err := io.ReadAll(in)
	if err != nil {
		return err
	}
	reply := unasked
	if len(data) > 0 {
		var question Q
		if err := value.Decode(data, &question); err != nil {
			return err
		}
		reply = answer(question)
	}
	if data, err = value.Encode(reply); err == nil {
		_, err = fmt.Fprintln(out, replyWords+base64.StdEncoding.EncodeToString(data))
	}
	return err
}
