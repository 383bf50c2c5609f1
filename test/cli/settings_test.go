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

func TestAStandbyTakesTheVariablesOfItsFlags(t *testing.T) {
	t.Parallel()
	env := []string{secretSetting, "LOCKSTEP_STANDBY=true", "LOCKSTEP_OUT=variable://out"}
	expect(t, command.Run(t, env, "coordinator"), 2, "variable://out is of an unknown kind")
	expect(t, command.Run(t, env, "coordinator", "--out", "flag://out"), 2, "flag://out is of an unknown kind")
}

func TestSettingsForAJobOrAStandbyDoNotStopOtherCommands(t *testing.T) {
	t.Parallel()
	env := []string{"LOCKSTEP_WORKERS=auto", "LOCKSTEP_STANDBY=true"}
	command.Succeed(t, env, "gen", "--out", t.TempDir(), "--variants", "100", "--samples", "10")
	command.Succeed(t, env, "doctor", "--scratch", t.TempDir())
}
