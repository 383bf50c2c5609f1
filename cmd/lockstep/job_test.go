package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"lockstep/internal/report"
	"lockstep/store"
)

func TestACommandThatRunsNoJobReplacesItsReportToo(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "report")
	for want, args := range map[report.Status][]string{
		report.Succeeded: {"gen", "--out", dir + "/data", "--variants", "10", "--samples", "10"},
		report.Refused:   {"verify", "--left", dir + "/none", "--right", dir + "/none", "--on", "k", "--out", dir + "/none"},
	} {
		if err := os.WriteFile(path, []byte(`{"status":"failed"}`), 0o666); err != nil {
			t.Fatal(err)
		}
		root := rootCommand()
		root.SetArgs(append(args, "--report", path))
		err := root.ExecuteContext(t.Context())
		var r report.Report
		data, _ := os.ReadFile(path)
		if json.Unmarshal(data, &r) != nil || r.Status != want || statusOf(err) != want {
			t.Errorf("%s ended with %v, and its report is %s", args[0], err, data)
		}
	}
}

func TestAnOutageIsNeitherARefusalNorAWrongOutput(t *testing.T) {
	for err, want := range map[error]report.Status{
		refusal{errors.ErrUnsupported}:  report.Refused,
		refusal{store.ErrUnavailable}:   report.Failed,
		unchecked{store.ErrUnavailable}: report.Refused,
	} {
		if got := statusOf(err); got != want {
			t.Errorf("%#v has the status %s", err, got)
		}
	}
}

func TestACommandPutsNoFileOfItsOwnInTheOutputLocation(t *testing.T) {
	dir, out := t.TempDir(), t.TempDir()
	if err := os.Symlink(out, dir+"/link"); err != nil {
		t.Fatal(err)
	}
	run := func(args ...string) error {
		root := rootCommand()
		root.SetArgs(args)
		return root.ExecuteContext(t.Context())
	}
	if err := run("gen", "--out", dir, "--variants", "10", "--samples", "10", "--report", dir+"/gen.json"); err != nil {
		t.Fatal(err)
	}
	for _, command := range []string{"verify", "join"} {
		for _, flag := range []string{"--report", "--events", "--profile"} {
			for location, file := range map[string]string{out: dir + "/link/run.json", out + "/new": out + "/new"} {
				err := run(command, "--left", dir+"/variants", "--right", dir+"/samples", "--on", "sample_id", "--out", location, flag, file)
				if left, _ := os.ReadDir(out); statusOf(err) != report.Refused || len(left) > 0 || !strings.Contains(err.Error(), flag) {
					t.Fatalf("%s %s ended with %v, and left %v", command, flag, err, left)
				}
			}
		}
	}
}

func TestACommandWritesNoFileOfItsOwnOverAnInput(t *testing.T) {
	t.Chdir(t.TempDir())
	files := map[string]string{"t/a": "PAR1 and so on", "list": "t/a\n", "step.py": "pass", "env": "# none", "t/old.json": `{"status":"failed"}`}
	_ = os.Mkdir("t", 0o777)
	for name, text := range files {
		if err := os.WriteFile(name, []byte(text), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	defer func(args []string) { os.Args = args }(os.Args)
	run := func(line string) error {
		os.Args = strings.Fields("lockstep " + line)
		root := rootCommand()
		root.SetArgs(os.Args[1:])
		cmd, err := root.ExecuteContextC(t.Context())
		reportRefusal(cmd, errors.ErrUnsupported) // as if the line had not been understood
		return err
	}
	const tables = " --left t --right @list --on k --out out --env-file env"
	for _, flag := range []string{"--report", "--events"} {
		for _, c := range [][2]string{{"join" + tables, "t/a"}, {"verify" + tables, "t/a"}, {"join" + tables, "list"}, {"join" + tables, "env"}, {"run step.py --workers 1 --out out", "step.py"}} {
			err := run(c[0] + " " + flag + " ./" + c[1])
			if text, _ := os.ReadFile(c[1]); statusOf(err) != report.Refused || string(text) != files[c[1]] {
				t.Fatalf("%s %s %s ended with %v, and left %q", c[0], flag, c[1], err, text)
			}
		}
	}
	if err := run("verify" + tables + " --report t/old.json"); err != nil && strings.Contains(err.Error(), "--report") {
		t.Errorf("a report beside the inputs gave %v", err)
	}
}

func TestALineThatIsNotUnderstoodWritesOnlyOverAnEarlierReport(t *testing.T) {
	defer func(args []string) { os.Args = args }(os.Args)
	for before, stays := range map[string]bool{"def step(r): pass": true, "\x7fELF": true, `{"status":"succeeded"}`: false, "": false} {
		file := t.TempDir() + "/file"
		if err := os.WriteFile(file, []byte(before), 0o666); err != nil {
			t.Fatal(err)
		}
		os.Args = []string{"lockstep", "run", "--out", "out", "--report", file}
		reportRefusal(runCommand(), errors.ErrUnsupported)
		if after, _ := os.ReadFile(file); (string(after) == before) != stays {
			t.Errorf("%q became %q", before, after)
		}
	}
}

func TestVerifyDoesNotBlameAnOutputForItsOwnReport(t *testing.T) {
	dir := t.TempDir()
	// This output is no join of the tables, but that is not to be found out.
	gen := rootCommand()
	gen.SetArgs([]string{"gen", "--out", dir, "--variants", "10", "--samples", "10"})
	if err := gen.ExecuteContext(t.Context()); err != nil {
		t.Fatal(err)
	}
	for file, want := range map[string]report.Status{"/dev/full": report.Refused, dir + "/samples/x.json": report.Refused, dir + "/samples/_x.json": report.Failed} {
		root := rootCommand()
		root.SetArgs([]string{"verify", "--left", dir + "/variants", "--right", dir + "/samples", "--on", "sample_id", "--out", dir + "/samples", "--rows-only", "--report", file})
		if err := root.ExecuteContext(t.Context()); statusOf(err) != want || want == report.Refused && !strings.Contains(err.Error(), "--report") {
			t.Errorf("with %s it ended with %v", file, err)
		}
	}
}

func TestADeploymentToNowhereIsRefused(t *testing.T) {
	root := rootCommand()
	root.SetArgs([]string{"deploy", "../../examples/primes", "--lambda", ""})
	if err := root.ExecuteContext(t.Context()); statusOf(err) != report.Refused || !strings.Contains(err.Error(), "--lambda") {
		t.Errorf("it ended with %v", err)
	}
}

func TestAProgramIsBuiltThroughALinkToItsDirectory(t *testing.T) {
	module, link := t.TempDir(), t.TempDir()+"/link"
	if err := errors.Join(
		os.WriteFile(module+"/go.mod", []byte("module ours\n"), 0o666), os.Mkdir(module+"/main", 0o777),
		os.WriteFile(module+"/main/main.go", []byte("package main\nfunc main() {}\n"), 0o666), os.Symlink(module+"/main", link),
	); err != nil {
		t.Fatal(err)
	}
	_, remove, err := executableOf(t.Context(), link, "linux", "amd64")
	if err != nil {
		t.Fatal(err)
	}
	remove()
}

func TestALabHostWithoutMemoryOrWorkersIsRefused(t *testing.T) {
	for _, flag := range []string{"--memory", "--workers", "--host-count"} {
		root := rootCommand()
		root.SetArgs([]string{"lab-host", flag, "0"})
		if err := root.ExecuteContext(t.Context()); statusOf(err) != report.Refused || !strings.Contains(err.Error(), flag) {
			t.Errorf("%s 0 ended with %v", flag, err)
		}
	}
}

func TestALineThatIsNotUnderstoodWritesItsReportWhereAValidOneWould(t *testing.T) {
	defer func(args []string) { os.Args = args }(os.Args)
	const earlier = `{"status":"succeeded","reason":""}`
	for _, before := range []string{"", earlier, "not yet run", `{"depth": 3}`} {
		for _, cmd := range []*cobra.Command{joinCommand(), sqlCommand(), runCommand()} {
			file := t.TempDir() + "/run.json"
			if err := os.WriteFile(file, []byte(before), 0o666); err != nil {
				t.Fatal(err)
			}
			os.Args = []string{"lockstep", cmd.Name(), "--out", "out", "--report", file}
			reportRefusal(cmd, errors.ErrUnsupported)
			after, _ := os.ReadFile(file)
			if mayBeInput := before != "" && before != earlier; mayBeInput && string(after) != before || !mayBeInput && !strings.Contains(string(after), "refused") {
				t.Errorf("%s has made %q of %q", cmd.Name(), after, before)
			}
		}
	}
}

func TestADeploymentKeepsItsFunctionsProcessor(t *testing.T) {
	var update struct{ Architectures []string }
	lambda := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if json.NewDecoder(r.Body).Decode(&update); strings.Contains(r.URL.Path, "/intel/") {
			w.Write([]byte(`{"Architectures": ["x86_64"]}`))
			return
		} else if strings.HasSuffix(r.URL.Path, "/denied/configuration") {
			w.WriteHeader(http.StatusForbidden)
		}
		w.Write([]byte(`{"Architectures": ["arm64"], "Runtime": "provided.al2023", "Configuration": {"LastUpdateStatus": "Successful"}}`))
	}))
	for name, value := range map[string]string{"ENDPOINT_URL": lambda.URL, "REGION": "us-east-1", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
	module := t.TempDir()
	os.WriteFile(module+"/go.mod", []byte("module ours\n"), 0o666)
	os.WriteFile(module+"/main.go", []byte("package main\nfunc main() {}\n"), 0o666)
	deploy := func(functions string) error {
		root := rootCommand()
		root.SetArgs([]string{"deploy", module, "--lambda", functions})
		return root.ExecuteContext(t.Context())
	}
	for _, functions := range []string{"worker,intel", "denied"} {
		if err := deploy(functions); err == nil || !strings.Contains(err.Error(), "--arch") {
			t.Errorf("%s gave %v", functions, err)
		}
	}
	err := deploy("worker")
	if lambda.Close(); err != nil || strings.Join(update.Architectures, ",") != "arm64" {
		t.Errorf("the function now has %v: %v", update.Architectures, err)
	}
}

func TestALineThatIsNotUnderstoodSparesWhatMayBeItsInput(t *testing.T) {
	defer func(args []string) { os.Args = args }(os.Args)
	t.Chdir(t.TempDir())
	for _, words := range [][]string{{"-f", "q.sql"}, {"--flie=./q.sql"}, {"-fq.sql"}, {"--lft", "@q.sql"}, nil} {
		if err := os.WriteFile("q.sql", []byte("SELECT 1"), 0o666); err != nil {
			t.Fatal(err)
		}
		os.Args = append([]string{"lockstep", "sql", "--report", "q.sql"}, words...)
		reportRefusal(sqlCommand(), errors.ErrUnsupported)
		if after, _ := os.ReadFile("q.sql"); string(after) != "SELECT 1" {
			t.Errorf("with %q the query has become %q", words, after)
		}
	}
}

func TestAReportOnStandardOutputIsAddedToTheLogThere(t *testing.T) {
	log, err := os.Create(t.TempDir() + "/log")
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	defer func(own *os.File) { os.Stdout = own }(os.Stdout)
	os.Stdout = log
	log.WriteString("last night\n")
	root := rootCommand()
	root.SetArgs([]string{"gen", "--out", t.TempDir(), "--variants", "10", "--samples", "10", "--report", fmt.Sprint("/dev/fd/", log.Fd())})
	err = root.ExecuteContext(t.Context())
	text, _ := os.ReadFile(log.Name())
	if !strings.HasPrefix(string(text), "last night\nGenerated") || !strings.Contains(string(text), "\n"+`{"status":"succeeded"`) {
		t.Errorf("it ended with %v, and the log has %.100q", err, text)
	}
}

func TestACommandWritesNoFileOfItsOwnOverATableOfText(t *testing.T) {
	t.Chdir(t.TempDir())
	const row = `{"status":"failed","reason":"late"}` + "\n"
	files := map[string]string{"days/1.jsonl": `{"k":1,"status":"failed"}`, "days/2.jsonl": row + row, "calls.txt": "k;v\n1;2\n", "one.json": row}
	_ = os.Mkdir("days", 0o777)
	for name, text := range files {
		if err := os.WriteFile(name, []byte(text), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	for file, table := range map[string]string{"days/1.jsonl": "days", "days/2.jsonl": "days/*.jsonl", "calls.txt": "calls.txt#delim=;", "one.json": "one.json#format=jsonl"} {
		for _, flag := range []string{"--report", "--events"} {
			root := rootCommand()
			root.SetArgs([]string{"sql", "--table", "t=" + table, "--dry-run", flag, file, "FROM t"})
			err := root.ExecuteContext(t.Context())
			if text, _ := os.ReadFile(file); statusOf(err) != report.Refused || string(text) != files[file] {
				t.Errorf("%s %s ended with %v, and the file has %.60q", flag, file, err, text)
			}
		}
	}
}

func TestADeploymentChangesOnlyWhatItsLineAsksFor(t *testing.T) {
	t.Chdir(t.TempDir())
	function := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("the function got %s %s", r.Method, r.URL)
		w.WriteHeader(http.StatusForbidden)
	}))
	defer function.Close()
	for name, value := range map[string]string{"ENDPOINT_URL": function.URL, "REGION": "us-east-1", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
	deploy := func(words ...string) (template []byte, _ error) {
		root := rootCommand()
		root.SetArgs(append([]string{"deploy", "--template", "t.yaml"}, words...))
		err := root.ExecuteContext(t.Context())
		template, _ = os.ReadFile("t.yaml")
		return template, err
	}
	if template, err := deploy("missing", "--zip", "code.zip"); statusOf(err) != report.Refused || template != nil {
		t.Errorf("a deployment of nothing ended with %v, and wrote %d bytes", err, len(template))
	}
	t.Setenv("LOCKSTEP_LAMBDA", "live")
	t.Setenv("LOCKSTEP_ZIP", "live.zip")
	if template, err := deploy(); err != nil || len(template) == 0 || hasText("live.zip") {
		t.Errorf("it ended with %v, and wrote %d bytes", err, len(template))
	}
}

func TestAGenThatFailsWhileItWritesKeepsItsMarks(t *testing.T) {
	out := t.TempDir()
	ctx, interrupt := context.WithCancel(t.Context())
	go func() {
		defer interrupt()
		for ctx.Err() == nil && !hasText(out+"/samples/_generating/unfinished") {
			time.Sleep(time.Millisecond)
		}
	}()
	root := rootCommand()
	root.SetArgs([]string{"gen", "--out", out, "--variants", "1000000000", "--samples", "1000000000", "--file-rows", "1000000000"})
	// A file that it has begun to publish may yet appear.
	if err := root.ExecuteContext(ctx); err == nil || !hasText(out+"/variants/_generating/unfinished") {
		t.Errorf("it ended with %v, or has given its place back", err)
	}
	interrupt()
	root = rootCommand()
	root.SetArgs([]string{"gen", "--out", out, "--variants", "1000000000", "--samples", "1000000000", "--file-rows", "1000000000", "--workers", "1", "--memory", "1MiB"})
	if err := root.ExecuteContext(t.Context()); statusOf(err) != report.Refused || !hasText(out+"/variants/_generating/unfinished") {
		t.Errorf("an equal gen ended with %v, or has given the other's place back", err)
	}
}

func TestStatusDoesNotSayNoJobIfItCannotLook(t *testing.T) {
	for name, value := range map[string]string{"CA_BUNDLE": t.TempDir() + "/missing", "REGION": "us-east-1", "ENDPOINT_URL": "http://127.0.0.1:1"} {
		t.Setenv("AWS_"+name, value)
	}
	root := rootCommand()
	root.SetArgs([]string{"status", "--out", "s3://bucket/out"})
	if err := root.ExecuteContext(t.Context()); statusOf(err) != report.Failed {
		t.Errorf("it ended as %s: %v", statusOf(err), err)
	}
}
