package cli_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/test/command"
	"lockstep/test/s3proxy"
	"lockstep/test/s3server"
)

func TestADryRunSaysWhatARunThenDoes(t *testing.T) {
	t.Parallel()
	flags, out := tables(t)
	dir := t.TempDir()
	join := line("join", flags, "--link-rate", "100mbit", "--concurrency", "3", "--report", dir+"/run.json", "--events", dir+"/events")
	dryRun := append(join[:len(join):len(join)], "--dry-run")

	expect(t, command.Run(t, nil, dryRun...), 0, "200,000 rows in 1 file", "provenance", "probably", "of memory", "on Lambda")
	// A single worker exchanges nothing, and auto may choose one.
	expect(t, command.Run(t, nil, line("join", flags, "--workers", "3", "--dry-run")...), 0, "data transfer")
	for _, path := range []string{out, dir + "/events"} {
		if _, err := os.Stat(path); err == nil {
			t.Errorf("the dry run made %s", path)
		}
	}
	planned := readReport(t, dir+"/run.json")
	if planned["dry_run"] != true || planned["estimate"].(map[string]any)["seconds"].(float64) <= 0 {
		t.Errorf("the report is %v", planned)
	}
	expect(t, command.Run(t, nil, join...), 0, fmt.Sprintf("on %v worker", planned["workers"]))
	expect(t, command.Run(t, nil, line("verify", flags)...), 0)
	expect(t, command.Run(t, nil, dryRun...), 0, "finished already")
}

func TestADryRunSamplesTheRowsThatARunDoes(t *testing.T) {
	t.Parallel()
	flags, out := tables(t)
	files, _ := filepath.Glob(filepath.Dir(out) + "/data/*/*.parquet")
	for _, file := range files {
		data, _ := os.ReadFile(file)
		footer := len(data) - 8 - int(binary.LittleEndian.Uint32(data[len(data)-8:]))
		clear(data[4:footer])
		os.WriteFile(file, data, 0o666)
	}
	expect(t, command.Run(t, nil, line("join", flags, "--dry-run")...), 2, ".parquet")
	expect(t, command.Run(t, nil, line("join", flags)...), 2, ".parquet")
}

func TestADryRunReadsLittleOfALargeTableAndWritesNothing(t *testing.T) {
	t.Parallel()
	const data = "s3://" + s3server.Bucket + "/data"
	proxy, err := s3proxy.Start(s3server.ForTest(t).Endpoint, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	env := s3server.Env(proxy.Endpoint)
	command.Succeed(t, env, "gen", "--out", data, "--variants", "12000000", "--samples", "1800000")
	generating := proxy.Records()
	command.Succeed(t, env, "join", "--left", data+"/variants", "--right", data+"/samples", "--on", "sample_id", "--out", data+"-joined", "--dry-run")
	var stored, read int64
	for i, r := range proxy.Records() {
		if i < len(generating) {
			stored += r.Sent
			continue
		}
		if !r.IsRepeat() { // How many reads are hedged goes by the machine's load.
			read += r.Received
		}
		if r.Op != "get" && r.Op != "head" && !strings.HasPrefix(r.Op, "list") {
			t.Errorf("a %s of %s", r.Op, r.Key)
		}
	}
	if read > stored/6 { // The sample takes about 55 MB, with what lies between its pages.
		t.Errorf("it read %d bytes of %d", read, stored)
	}
}

func TestADryRunRefusesAsARunDoes(t *testing.T) {
	t.Parallel()
	flags, out := tables(t)
	data := filepath.Dir(out) + "/data"
	command.Succeed(t, nil, line("join", flags)...)
	for phrase, wrong := range map[string][]string{
		"another job":                           {"--rounds", "2"},
		"colour":                                {"--out", out + "2", "--on", "colour"},
		"inside the input":                      {"--out", data + "/variants/joined"},
		"part-":                                 {"--out", data + "/samples/..", "--overwrite"},
		"full mesh":                             {"--workers", "1001", "--topology", "full"},
		"--lifetime cannot be negative":         {"--lifetime", "-1s"},
		"--window cannot be more than --memory": {"--window", "1TiB"},
		"funnel":                                {"--nat", "funnel"},
		"s3://":                                 {"--lambda", "worker"},
	} {
		run := command.Run(t, nil, line("join", flags, wrong...)...)
		expect(t, run, 2, phrase)
		expect(t, command.Run(t, nil, line("join", flags, append(wrong, "--dry-run")...)...), 2, phrase, run.Stderr)
	}
}

func TestADryRunAndTheSummarySayWhatIsSpilled(t *testing.T) {
	t.Parallel()
	flags, out := tables(t)
	flags[3], flags[5] = filepath.Dir(out)+"/data/variants", "variant_id" // so that the smaller table is too large for a small worker
	join := line("join", flags, "--workers", "1", "--memory", "64MiB")
	expect(t, command.Run(t, nil, append(join[:len(join):len(join)], "--dry-run")...), 0, "spilled   about 400,000 rows", "does not keep the order", " times")
	expect(t, command.Run(t, nil, join...), 0, "spilled   400,000 rows", "does not keep the order")
	expect(t, command.Run(t, nil, line("verify", flags)...), 0)
}

func TestTheExampleJoinsFromGo(t *testing.T) {
	t.Parallel()
	flags, out := tables(t)
	example := command.New(t.Context(), "go", nil, "run", "./examples/submit", flags[1], flags[3], flags[5], out)
	example.Dir = "../.."
	result, err := command.Wait(example)
	if err != nil {
		t.Fatal(err)
	}
	expect(t, result, 0, "the estimate was")
	expect(t, command.Run(t, nil, line("verify", flags)...), 0)
}
