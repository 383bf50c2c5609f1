package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lockstep/test/command"
)

func TestRunUsesEveryFieldOfAGoProgram(t *testing.T) {
	t.Parallel()
	program, out := filepath.Join(t.TempDir(), "fields"), t.TempDir()
	if text, err := exec.Command("go", "build", "-buildvcs=false", "-o", program, "./testdata/fields").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, text)
	}
	run := func(args string, more ...string) command.Result {
		return command.Run(t, nil, append([]string{"run", program, "--args", args, "--out", out, "--workers", "3", "--run-id", "night"}, more...)...)
	}
	expect(t, run("yes", "--concurrency", "2"), 0, "allows only 2", "checking for 2 ranks")
	expect(t, run("no\xff", "--overwrite"), 2, "wrong arguments")
	expect(t, run("no\xff", "--overwrite", "--max-cost", "1e9"), 2, "wrong arguments")
	expect(t, run("fatal", "--overwrite"), 1, "the check fails")
	expect(t, run("outage", "--overwrite"), 1, "the check cannot read")
	expect(t, run("panic", "--overwrite"), 1, "the check panics")
	expect(t, run("yes", "--overwrite", "--max-cost", "1"), 2, "is expected to cost")
	expect(t, run("y"), 0, "finished already")
}

func TestRunWritesNoFileOfItsOwnOverAProgramsInput(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	files := map[string]string{
		"p.py":           "# lockstep-input: {args}/data\nimport helper\ndef step(r): pass\n",
		"helper.py":      "x = 1\n",
		"samples.csv":    "id,age\n1,40\n",
		"settings.json":  `{"status": "final", "event": "birth"}`,
		"data/last.json": `{"status":"succeeded","reason":"","job":"0000000000000000","ranks":[]}`,
	}
	for name, text := range files {
		if path := filepath.Join(dir, name); os.MkdirAll(filepath.Dir(path), 0o777) != nil || os.WriteFile(path, []byte(text), 0o666) != nil {
			t.Fatal("cannot write", path)
		}
	}
	run := func(more ...string) command.Result {
		return command.Run(t, nil, append([]string{"run", dir + "/p.py", "--args", dir, "--out", dir + "/out", "--workers", "1", "--run-id", "night"}, more...)...)
	}
	files["data/new.json"] = ""
	for name, text := range files {
		path := filepath.Join(dir, name)
		expect(t, run("--report", path), 2, "--report "+path)
		expect(t, run("--events", path), 2, "--events "+path)
		expect(t, run("--report", path, "--no-such-flag"), 2)
		if now, err := os.ReadFile(path); string(now) != text || (err == nil) != (text != "") {
			t.Errorf("%s has become %q, %v", name, now, err)
		}
	}
	for range 2 {
		expect(t, run("--report", dir+"/report", "--events", dir+"/events"), 0)
	}
}
