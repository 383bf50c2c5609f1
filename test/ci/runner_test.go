//go:build linux

package main

import (
	"strings"
	"testing"
)

func TestAFailureStopsNothingAndIsRepeatedAtTheEnd(t *testing.T) {
	var out strings.Builder
	r, err := newRunner(t.TempDir(), &out)
	if err != nil {
		t.Fatal(err)
	}
	r.run([]job{{suite: "first", cores: 1, command: `printf 'noise\n--- FAIL: the %s\n' cause; false; true`}})
	r.run([]job{{suite: "second", cores: 1, command: `grep -E '^Cpus_allowed_list:\s+[0-9]+$' /proc/self/status`}})
	out.Reset()
	if r.summarize() {
		t.Error("the run passed")
	}
	for _, want := range []string{"=== first: exit status 1\n--- FAIL: the cause\n", "FAIL first\n1 of 2 jobs failed"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the summary lacks %q:\n%s", want, &out)
		}
	}
}
