package location

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
	"lockstep/internal/watchdog"
	"lockstep/store"
)

const (
	// mostPartitions are named in a message, each with at most longestPartition characters.
	mostPartitions, longestPartition = 10, 100
	// costTimeout bounds the look, since the message is wanted even if the store is down.
	costTimeout = 20 * time.Second
)

// replacesNothingElse names --overwrite without suggesting it.
const replacesNothingElse = "--overwrite replaces nothing else"

// WithCostOfOverwrite returns the reason for which a job was refused or has failed.
// If that suggests --overwrite, it adds what would be deleted from the location out.
func WithCostOfOverwrite(ctx context.Context, out, reason string) string {
	if !strings.Contains(reason, "--overwrite") || strings.Contains(reason, replacesNothingElse) {
		return reason
	}
	ctx, cancel := context.WithTimeout(ctx, costTimeout)
	defer cancel()
	rows, err := watchdog.Await(ctx, func(ctx context.Context) (map[string]int64, error) {
		s, err := store.Open(ctx, out)
		if err != nil {
			return nil, err
		}
		return publishedRows(ctx, s)
	})
	if err != nil {
		return fmt.Sprintf("%s; --overwrite would delete all of the output that is there, which cannot be counted (%v)", reason, err)
	}
	return reason + "; --overwrite would delete " + describeFiles(rows)
}

// publishedRows returns the rows of each visible file that a job is known to have published.
func publishedRows(ctx context.Context, s store.Store) (map[string]int64, error) {
	c, err := list(ctx, s)
	if err != nil {
		return nil, err
	}
	known, present, logRead := map[string]int64{}, map[string]int64{}, map[wire.Job]bool{}
	add := func(m manifest) {
		for _, f := range m.Files {
			known[f.Name] = f.Rows
		}
	}
	add(c.success)
	for _, o := range inView(c.objects) {
		job := joblog.JobOf(o.Key)
		if _, ok := known[o.Key]; !ok && job != 0 && !logRead[job] {
			log := &joblog.History{Job: job}
			m, err := c.readRecords(ctx, log)
			if err != nil {
				return nil, err
			}
			for _, f := range slices.Concat(log.Files(), log.Withdrawn) {
				known[f.Key] = f.Rows
			}
			add(m)
			logRead[job] = true
		}
		if rows, ok := known[o.Key]; ok {
			present[o.Key] = rows
		}
	}
	return present, nil
}

func describeFiles(rowsByKey map[string]int64) string {
	if len(rowsByKey) == 0 {
		return "no published rows"
	}
	var rows int64
	dirs := map[string]bool{}
	for key, n := range rowsByKey {
		rows, dirs[path.Dir(key)] = rows+n, true
	}
	delete(dirs, ".")
	text := counted(rows, "row") + " in " + counted(int64(len(rowsByKey)), "file")
	if len(dirs) == 0 {
		return text
	}
	partitions := slices.Sorted(maps.Keys(dirs))
	for i, name := range partitions {
		if short := fmt.Sprintf("%.*s", longestPartition, name); short != name {
			partitions[i] = short + "..."
		}
	}
	if len(partitions) > mostPartitions {
		partitions = slices.Replace(partitions, mostPartitions-1, len(partitions)-1, "...")
	}
	return fmt.Sprintf("%s, in %s: %s", text, counted(int64(len(dirs)), "partition"), strings.Join(partitions, ", "))
}

func counted(n int64, noun string) string {
	return humanize.Comma(n) + " " + english.PluralWord(int(n), noun, "")
}
