package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lockstep/locksteptest"
)

const pages = 5000

func TestKillsChangeNoDigit(t *testing.T) {
	kills := []locksteptest.Kill{{Rank: 1, Round: 2, BeforeStep: true}, {Rank: 4, Round: 3}, {Rank: 0, Round: 4, BeforeStep: true}, {Rank: 4, Round: 5}}
	job := locksteptest.Run(t, pagerank, locksteptest.Options{Ranks: 5, Args: []byte(strconv.Itoa(pages)), Kills: kills})
	result, err := job.Wait()
	if err != nil {
		t.Fatal(err)
	}
	if result.Replacements < len(kills) {
		t.Errorf("%d workers were replaced, want %d", result.Replacements, len(kills))
	}
	if !slices.Equal(read(t, job.Out), onOneCore()) {
		t.Error("the scores differ from those worked out on one core")
	}
}

func onOneCore() []uint64 {
	scores := slices.Repeat([]uint64{average}, pages)
	for change := uint64(settled * pages); change >= settled*pages; {
		inflow := make([]uint64, pages)
		for page, score := range scores {
			targets := links(page, pages)
			for _, target := range targets {
				inflow[target] += score / uint64(len(targets))
			}
		}
		change = 0
		for page, old := range scores {
			scores[page] = damped(inflow[page])
			change += max(old, scores[page]) - min(old, scores[page])
		}
	}
	return scores
}

func read(t *testing.T, out string) []uint64 {
	scores := make([]uint64, pages)
	files, _ := filepath.Glob(filepath.Join(out, "*.csv"))
	for _, file := range files {
		text, _ := os.ReadFile(file)
		for line := range strings.Lines(string(text)) {
			var page, score uint64
			if _, err := fmt.Sscanf(line, "%d,%d", &page, &score); err != nil {
				t.Fatal(err)
			}
			scores[page] += score
		}
	}
	return scores
}
