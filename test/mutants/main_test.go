package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestEveryMutantStillFindsTheCodeThatItBreaks(t *testing.T) {
	for _, m := range slices.Concat(mutants, routeMutants) {
		if source, err := os.ReadFile(filepath.Join("../..", m.file)); err != nil || strings.Count(string(source), m.old) != 1 {
			t.Errorf("%s: %s does not have %q once", m.what, m.file, m.old)
		}
	}
}
