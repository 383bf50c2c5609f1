package library

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"

	"lockstep/internal/exactjson"
	"lockstep/python"
)

// Variable names the Python that a worker runs. The default is python3.
const Variable = "LOCKSTEP_PYTHON"

// Interpreter returns that Python.
func Interpreter() string { return cmp.Or(os.Getenv(Variable), "python3") }

// A locator is a Python that runs _find_modules.py.
type locator struct {
	// Version is what it says first.
	Version string

	questions *json.Encoder
	answers   *json.Decoder
	stop      func()
}

func startLocator(ctx context.Context, home string) (*locator, error) {
	answers, theirs, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	script, _ := python.Source.ReadFile("src/lockstep/_worker/_find_modules.py") // It is embedded.
	ctx, kill := context.WithCancel(ctx)
	cmd := exec.CommandContext(ctx, Interpreter(), "-B", "-P", "-c", string(script), home)
	cmd.ExtraFiles, cmd.Stderr = []*os.File{theirs}, os.Stderr
	questions, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	theirs.Close()
	l := &locator{questions: json.NewEncoder(questions), answers: json.NewDecoder(answers), stop: func() { kill(); _ = cmd.Wait() }}
	context.AfterFunc(ctx, func() { answers.Close() })
	if err = cmp.Or(err, l.receive(l)); err != nil {
		l.stop()
		return nil, fmt.Errorf("cannot start Python 3.11 or later, which %s may name: %w", Variable, err)
	}
	return l, nil
}

func (l *locator) receive(answer any) error {
	var text json.RawMessage
	if err := l.answers.Decode(&text); err != nil {
		return err
	}
	return exactjson.Unmarshal(text, answer)
}

func (l *locator) locate(names []string) (places map[string][]string, _ error) {
	if err := cmp.Or(l.questions.Encode(names), l.receive(&places)); err != nil {
		return nil, fmt.Errorf("asking %s where the program's libraries are: %w", Interpreter(), err)
	}
	return places, nil
}
