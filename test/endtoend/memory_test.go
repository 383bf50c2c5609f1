package endtoend

import (
	"cmp"
	"flag"
	"fmt"
	"strings"
	"testing"

	"lockstep/test/command"
	"lockstep/test/duck"
)

// Tries more tables. Off for its time; `make memory` turns it on.
var allShapes = flag.Bool("all-shapes", false, "hold workers to their memory on the large tables too")

// noise is SQL for about so many bytes that differ from row i to the next.
func noise(bytes int) string { return fmt.Sprintf("repeat(md5(i::VARCHAR), %d)", bytes/32) }

func rowsOf(n int, key, payload string) string {
	return fmt.Sprintf("SELECT (%s) AS k, %s AS p FROM range(%d) t(i)", key, payload, n)
}

// columnsOf is SQL for a key and so many columns, each of which is a function of the row i and the column $c.
func columnsOf(rows, columns int, value string) string {
	cells := make([]string, columns)
	for c := range cells {
		cells[c] = fmt.Sprintf("%s AS c%d", strings.ReplaceAll(value, "$c", fmt.Sprint(c)), c)
	}
	return fmt.Sprintf("SELECT i %% 20 AS k, %s FROM range(%d) t(i)", strings.Join(cells, ", "), rows)
}

// hardTables is a pair of tables that is hard on a worker's memory.
type hardTables struct {
	name        string
	left, right string
	how         string
	workers     int
	memory      string
	// groupBytes limits row groups, and so DuckDB's pages. The default is 8MB.
	groupBytes string
	// failure is part of the sentence, if the job cannot fit.
	failure string
	quick   bool
	flags   []string
}

func shapes() []hardTables {
	probe, few := rowsOf(8_000_000, "i", noise(64)), rowsOf(1000, "i", "i")
	const integer = "(hash(i, $c) % 1000)::INT"
	among := func(rows, heavy int) string {
		isHeavy := fmt.Sprintf("i %% %d = 0", rows/heavy)
		return rowsOf(rows, "if("+isHeavy+", 7, i + 10)", "if("+isHeavy+", "+noise(384_000)+", 'small')")
	}
	const unevenlyWide = "if(i % 50 = 49, repeat(md5(i::VARCHAR), (-2150 * ln((hash(i // 1000) % 10000 + 1) / 10001))::INT), '')"
	return []hardTables{
		{name: "wide keys that take several builds", left: rowsOf(3_000_000, "i - 200", noise(128)), right: rowsOf(200_000, "if(i % 50 = 49, -1 - i // 1000, i)", unevenlyWide),
			workers: 16, memory: "128MiB", groupBytes: "1MB", quick: true},
		{name: "a key heavy in bytes", left: rowsOf(2_000_000, "i", noise(64)), right: among(400_000, 200), workers: 8, memory: "128MiB", quick: true},
		{name: "cells of 19 MB", left: rowsOf(12, "i", noise(19e6)), right: rowsOf(10, "i", noise(19e6)), workers: 8, memory: "256MiB", failure: "more memory", quick: true},
		{name: "a semi join with each key 400 times", left: rowsOf(1_500_000, "i", noise(96)), right: rowsOf(8_000_000, "nullif(hash(i) % 20000 * 100, 0)::BIGINT", "1"),
			how: "semi", workers: 2, memory: "128MiB", quick: true},
		{name: "1,000 columns", left: columnsOf(10_000, 1000, integer), right: few, workers: 2, memory: "128MiB", quick: true},
		{name: "ten years of days in no order", left: rowsOf(100_000, "(hash(i) % 3650)::BIGINT", noise(32)), right: rowsOf(3000, "i + 1000", "i"), how: "full",
			workers: 1, memory: "64MiB", flags: []string{"--partition-by", "k"}, quick: true},
		{name: "4,090 columns on the smallest workers", left: columnsOf(150, 4090, "i"), right: few, workers: 2, memory: "64MiB", failure: "more memory", quick: true},
		{name: "5,000 columns at their limit", left: columnsOf(150, 5000, "i"), right: few, workers: 2, memory: "80MiB", quick: true},
		{name: "3,000 columns on the smallest workers", left: columnsOf(150, 3000, "left(md5(i::VARCHAR), 24)"), right: few, workers: 2, memory: "64MiB"},
		{name: "55 MB under one long key on the smallest workers", left: rowsOf(400_000, "lpad(i::VARCHAR, 96, '0')", noise(330)),
			right:   rowsOf(150_000, "lpad(if(i % 545 = 0, 7, i)::VARCHAR, 96, '0')", "if(i % 545 = 0, "+noise(200_000)+", 'small')"),
			workers: 12, memory: "64MiB", groupBytes: "3MB", flags: []string{"--exchange", "store"}},
		{name: "300 columns", left: columnsOf(300_000, 300, integer), right: few, workers: 3, memory: "96MiB"},
		{name: "1,000 columns of strings", left: columnsOf(10_000, 1000, "'value ' || hash(i, $c) % 50000"), right: few, workers: 2, memory: "128MiB"},
		{name: "5,000 columns in partitions", left: columnsOf(1000, 5000, integer), right: few, workers: 2, memory: "256MiB", flags: []string{"--partition-by", "k"}},
		{name: "a semi join whose right keys come in pairs", left: rowsOf(100_000, "i * 7", "i"), right: rowsOf(20_000_000, "i // 2", "1"),
			how: "semi", workers: 2, memory: "128MiB"},
		{name: "99 MiB of embeddings", left: probe, right: rowsOf(200_000, "i", "[(hash(i, e) % 999983)::FLOAT for e in range(128)]"), workers: 4, memory: "256MiB"},
		{name: "cells of 19 MB with room", left: probe, right: rowsOf(20, "i", noise(19e6)), workers: 32, memory: "1GiB"},
		{name: "one key of 385 MB", left: probe, right: rowsOf(1000, "7", noise(384_000)), workers: 32, memory: "256MiB"},
		{name: "one key of 385 MB among small rows", left: probe, right: among(2_000_000, 1000), workers: 32, memory: "256MiB"},
		{name: "the same on 64", left: probe, right: among(2_000_000, 1000), workers: 64, memory: "256MiB"},
		{name: "one key on half of the build table", left: probe, right: rowsOf(4_000_000, "if(i % 2 = 0, 7, i)", noise(32)), workers: 8, memory: "256MiB"},
		{name: "heavy on both sides", left: rowsOf(1_000_000, "if(i % 200 = 0, 7, i)", noise(32)), right: rowsOf(200_000, "if(i % 50 = 0, 7, i)", noise(32)), workers: 4, memory: "128MiB"},
		{name: "every key 100 times", left: probe, right: rowsOf(3_000_000, "i % 30000 * 267", noise(64)), workers: 16, memory: "128MiB"},
		{name: "long keys", left: rowsOf(300_000, noise(2000), "i"), right: rowsOf(50_000, noise(2000), "i"), workers: 8, memory: "128MiB"},
		{name: "wide probe rows", left: rowsOf(6000, "i", noise(100_000)), right: few, workers: 2, memory: "128MiB"},
		{name: "1,500 partitions", left: rowsOf(3_000_000, "hash(i) % 1500", noise(96)), right: rowsOf(2000, "i", "i"), workers: 2, memory: "128MiB", flags: []string{"--partition-by", "k"}},
		{name: "24 large partitions", left: rowsOf(8_000_000, "hash(i) % 24", "md5(i::VARCHAR) || md5((-i)::VARCHAR)"), right: few, workers: 2, memory: "128MiB", flags: []string{"--partition-by", "k"}},
		{name: "one giant row group", left: probe, right: few, workers: 4, memory: "1GiB", groupBytes: "10GB"},
		{name: "a partition near its limit", left: rowsOf(6_000_000, "i * 7 % 2400000", noise(96)), right: rowsOf(2_400_000, "i", noise(32)), workers: 10, memory: "128MiB"},
	}
}

func TestNoWorkerIsKilledForItsMemory(t *testing.T) {
	t.Parallel()
	for _, s := range shapes() {
		if s.quick || *allShapes {
			t.Run(s.name, func(t *testing.T) {
				parallel(t)
				s.check(t)
			})
		}
	}
}

func (s hardTables) check(t *testing.T) {
	j := newJob(t, false)
	j.On, j.How = []string{"k"}, s.how
	for path, query := range map[string]string{j.Left: s.left, j.Right: s.right} {
		groups := fmt.Sprintf("ROW_GROUP_SIZE 100000000, ROW_GROUP_SIZE_BYTES '%s'", cmp.Or(s.groupBytes, "8MB"))
		must(t, duck.Exec("SET preserve_insertion_order = false", copyTo(path, query, groups)))
	}
	for _, plan := range []string{"lookup", "shuffle"} {
		j.out = t.TempDir()
		result, r := j.attempt(t, s.workers, append([]string{"--memory", s.memory, "--plan", plan}, s.flags...)...)
		if r.Replacements > 0 || (r.Status == "succeeded") != (s.failure == "") || !strings.Contains(r.Reason, s.failure) {
			t.Errorf("by %s, with %d replacements: %s", plan, r.Replacements, result)
		} else if s.failure == "" {
			command.Succeed(t, nil, j.args("verify", s.flags...)...)
		}
	}
}

func TestACheckOnWorkersFitsOrAsksForMemory(t *testing.T) {
	parallel(t)
	j := newJob(t, false)
	j.On = []string{"k"}
	for _, path := range []string{j.Left, j.Right} {
		must(t, duck.Exec(copyTo(path, "SELECT range AS k FROM range(1400000)", "ROW_GROUP_SIZE 2000000")))
	}
	command.Succeed(t, nil, j.args("join", "--workers", "1")...)
	// With the first a row group is too much, and with the second the index. Each alone would fit.
	for memory, isEnough := range map[string]bool{"128MiB": false, "176MiB": false, "320MiB": true} {
		result := command.Run(t, nil, j.args("verify", "--workers", "1", "--memory", memory)...)
		if strings.Contains(result.Stderr, "killed") || result.Status != 0 && (isEnough || !strings.Contains(result.Stderr, "more memory")) {
			t.Errorf("with %s: %s", memory, result)
		}
	}
}
