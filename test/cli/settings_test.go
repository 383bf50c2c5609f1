package cli_test

import (
	"os"
	"strings"
	"testing"

	"lockstep/test/command"
)

func TestARefusedLineWritesTheReportThatItsSettingsName(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for other, flags := range map[string][]string{"": {"--left", "@" + dir + "/none", "--memory", "much"}, "LOCKSTEP_LINKRATE=1\n": nil} {
		os.WriteFile(dir+"/run.json", []byte(`{"status":"succeeded"}`), 0o600)
		os.WriteFile(dir+"/settings", []byte(other+"LOCKSTEP_REPORT="+dir+"/run.json\n"), 0o600)
		expect(t, command.Run(t, nil, line("join", flags, "--env-file", dir+"/settings", "--out", dir+"/out")...), 2)
		if report, _ := os.ReadFile(dir + "/run.json"); !strings.Contains(string(report), `"refused"`) {
			t.Errorf("with %q and %q, the report is %s", other, flags, report)
		}
	}
}

func TestTheDoctorLeavesNothingWhereItHasTested(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	command.Succeed(t, nil, "doctor", "--workers", "2", "--scratch", dir)
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("it has left %v", left)
	}
}
