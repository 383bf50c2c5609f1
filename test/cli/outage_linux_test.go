package cli_test

import (
	"os"
	"strings"
	"testing"

	"lockstep/test/command"
)

func TestAnIOErrorInAFileOfTheCommandLineIsNoRefusal(t *testing.T) {
	t.Parallel()
	const failing = "/proc/self/mem" // Nothing is mapped at address 0.
	dir := t.TempDir()
	for _, flags := range [][]string{{"--left", "@" + failing}, {"--left", dir + "/t", "--env-file", failing}} {
		flags = append(flags, "--right", dir+"/t", "--on", "k", "--out", dir+"/out", "--report", dir+"/report.json")
		expect(t, command.Run(t, nil, append([]string{"verify"}, flags...)...), 2, "input/output error")
		expect(t, command.Run(t, nil, append([]string{"join"}, flags...)...), 1, "input/output error")
		if report, _ := os.ReadFile(dir + "/report.json"); !strings.Contains(string(report), `"status":"failed"`) {
			t.Errorf("its report is %s", report)
		}
	}
}
