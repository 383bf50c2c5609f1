package faults

import (
	"testing"

	"lockstep/internal/coordinator/detector"
	"lockstep/test/command"
	"lockstep/test/duck"
	"lockstep/test/promises"
)

// submitterFaults have the coordinator behind a gateway, so that every worker calls it through a relay.
func submitterFaults() map[string]scenario {
	const relay, relays, coordinator = `"role": "relay", `, `"role": "relay", "count": 2, `, `"role": "coordinator", `
	all := map[string]scenario{
		// The relay's kernel goes on acknowledging all that the coordinator sends to these.
		"submitter-behind-nat-loses-workers": {script: findsEachKindOfLoss, faults: []string{
			on("shuffled", 3, killSelf), on("shuffled", 4, vanishSelf), unsent(on("opened", 6, `"do": "freeze", "ranks": [2]`)),
		}},
		"submitter-behind-nat-loses-coordinators": {calm: true, faults: []string{
			on("opened", 2, killSelf), on("accepted", 4, vanishSelf), on("saved", 6, freezeSelf+`, "for": "5s"`),
		}},
		"submitter-behind-nat-loses-a-relay": {script: losesNobody, slow: true, faults: []string{
			on("shuffled", 3, relay+`"do": "freeze", "for": "7s"`), on("shuffled", 5, relay+`"do": "kill-silently"`), on("opened", 7, relay+`"do": "kill"`),
		}},
		"submitter-behind-nat-loses-all-relays": {script: losesNobody, slow: true, faults: []string{
			on("shuffled", 3, relays+`"do": "kill"`), on("shuffled", 4, relays+`"do": "cut-off", "for": "10s"`),
		}},
		"submitter-behind-nat-loses-its-mappings": {script: losesNobody, slow: true, faults: []string{
			on("opened", 3, `"do": "flush"`), on("opened", 6, coordinator+`"do": "cut-off", "for": "8s"`),
		}},
		"submitter-behind-nat-shares-the-relays-with-all-rows": {script: losesNobody, slow: true, flags: []string{"--nat", "symmetric"}, faults: []string{
			on("opened", 2, relays+`"do": "slow", "rate": "8mbit"`),
		}},
	}
	for name, s := range all {
		s.flags = append(s.flags, "--submitter-nat")
		all[name] = s
	}
	return all
}

func losesNobody(s *harness) {
	if result := s.succeedLocally(s.start()); result.Takeovers > 0 {
		s.Errorf("%d coordinators were replaced", result.Takeovers)
	}
}

func findsEachKindOfLoss(s *harness) {
	s.succeed(s.start())
	for _, fault := range s.events() {
		if fault.Kind == "fault" && s.count(func(e promises.Event) bool { return e.Kind == "evicted" && e.Holder == fault.Holder }) == 0 {
			s.Errorf("%v was not found after the fault %s", fault.Holder, fault.Reason)
		}
	}
}

// A join gives a rank that it waits for the same short time for both. Only a program that needs every rank tells them apart.
func TestFromBehindNATAVanishedWorkerIsToldFromAFrozenOne(t *testing.T) {
	t.Parallel()
	faults := []string{
		// A silence that ends makes the coordinator more patient with silence, so the two timeouts are then seconds apart.
		on("began", 2, `"do": "freeze", "ranks": [0], "for": "1600ms"`),
		on("began", 3, `"do": "kill-silently", "ranks": [1]`), on("began", 4, `"do": "freeze", "ranks": [2]`),
	}
	_, events := runProgram(t, faults, "testdata/chores", "--args", "128,32,0", "--workers", "4", "--memory", "1GiB", "--submitter-nat")
	reasons := map[int]string{}
	for _, e := range evictions(events) {
		reasons[e.Rank] = e.Reason
	}
	if reasons[1] != detector.Gone || reasons[2] != detector.Frozen {
		t.Errorf("by rank, workers were replaced for these reasons: %v", reasons)
	}
}

func TestThePythonExampleEqualsDuckDBFromBehindNAT(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	command.Succeed(t, nil, "gen", "--out", data, "--variants", "300000", "--samples", "45000", "--file-rows", "6000")
	out := runPython(t, "../../examples/alleles/alleles.py", []string{"--args", data, "--workers", "5", "--memory", "2GiB", "--submitter-nat"},
		on("shuffled", 1, `"do": "kill-silently", "self": true`),
		on("shuffled", 2, `"do": "kill", "role": "coordinator"`),
		on("began", 3, `"do": "kill", "role": "relay", "count": 2`),
		on("began", 4, `"do": "kill", "role": "coordinator"`), on("began", 4, `"do": "kill", "role": "relay"`), on("began", 4, `"do": "kill"`))
	if err := duck.CompareAlleles(data, out); err != nil {
		t.Error(err)
	}
}
