package endtoend

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockstep/test/command"
	"lockstep/test/s3proxy"
	"lockstep/test/s3server"
)

func TestASmallFileTakesOneRequestToPlanAndOneToRead(t *testing.T) {
	const files, forSamples, forSketches = 1400, 200, 2 * 260
	parallel(t)
	j := nightly(t, true, 40_000, "--variant-files", "700", "--sample-files", "700")
	sql := func(query string) []string {
		return []string{"sql", query, "--table", "v=" + j.url(j.Left), "--table", "s=" + j.url(j.Right), "--out", j.url(j.out)}
	}
	want := value[int64](t, "SELECT count(*) FROM '"+j.Left+"/*.parquet' JOIN '"+j.Right+"/*.parquet' USING (sample_id)")
	for name, args := range map[string][]string{
		"a join":                           j.args("join"),
		"a shuffle":                        j.args("join", "--plan", "shuffle"),
		"a query":                          sql("SELECT * FROM v JOIN s USING (sample_id)"),
		"a query that chooses its workers": append(sql("SELECT * FROM v JOIN s USING (sample_id)"), "--workers", "auto"),
		"a query of some columns":          sql("SELECT position FROM v JOIN s USING (sample_id)"),
	} {
		proxy, err := s3proxy.Start(j.server.Endpoint, nil)
		must(t, err)
		defer proxy.Close()
		path := filepath.Join(t.TempDir(), "report.json")
		// Among several workers, the clock would decide whether one reads the files of another again.
		command.Succeed(t, s3server.Env(proxy.Endpoint), slices.Insert(args, 1, "--workers", "1", "--concurrency", "1", "--overwrite", "--report", path)...)
		var r struct {
			sentRequests
			Rows int64 `json:"rows_out"`
		}
		data, err := os.ReadFile(path)
		must(t, err)
		must(t, json.Unmarshal(data, &r))
		reads := len(slices.DeleteFunc(proxy.Records(), func(r s3proxy.Record) bool { return r.Op != "get" || strings.HasPrefix(r.Key, "out/") })) - int(r.Retries)
		if slices.Contains(args, "auto") {
			reads -= forSketches
		}
		t.Logf("%s takes %d reads", name, reads)
		if r.Rows != want || reads > 2*files+forSamples {
			t.Errorf("%s gave %d of %d rows, in %d reads of %d files", name, r.Rows, want, reads, files)
		}
	}
}

func TestOneOddFileAmongManyCountsThoughWorkersAreChosenByASample(t *testing.T) {
	parallel(t)
	j := nightly(t, false, 20_000, "--variant-files", "2000")
	j.How = "left"
	odd := j.Left + "/a.parquet" // The first is never drawn.
	write(t, odd, "SELECT *, 7 AS rare FROM '"+j.Left+"/part-00000.parquet'")
	command.Succeed(t, nil, j.args("join", "--left-columns", "sample_id,rare")...)
	if got := value[int64](t, "SELECT count(rare) FROM '"+j.out+"/*.parquet'"); got != 10 {
		t.Errorf("%d rows have the column that one file of 10 rows has", got)
	}
	if groups := value[int64](t, "SELECT sum(num_row_groups)::bigint FROM parquet_file_metadata('"+j.out+"/*.parquet')"); groups > 200 {
		t.Errorf("the output has %d row groups", groups)
	}
	write(t, odd, "SELECT * REPLACE ([1] AS position) FROM '"+j.Left+"/part-00000.parquet'")
	if result := command.Run(t, nil, j.args("join", "--overwrite")...); result.Status != 2 || !strings.Contains(result.String(), odd) {
		t.Error(result)
	}
}
