package endtoend

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"lockstep/test/command"
	"lockstep/test/duck"
	"lockstep/test/s3proxy"
	"lockstep/test/s3server"
)

// Tries more joins. Off for its time; `make kinds` turns it on.
var everyKind = flag.Bool("every-kind", false, "try each seed of TestKindsOfJoin with every kind, plan and number of workers")

var kinds = []string{"left", "right", "full", "semi", "anti", "inner"}

func TestKindsOfJoin(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		hows, plans, counts := kinds, []string{"shuffle", "lookup"}, []int{1, 7, 64}
		if !*everyKind {
			hows, plans, counts = hows[seed%5:][:1], plans[seed%2:][:1], counts[min(seed%3, 1):][:1]
		}
		for _, how := range hows {
			t.Run(fmt.Sprintf("seed=%d,%s", seed, how), func(t *testing.T) {
				parallel(t)
				d := schemaGenerator{rand.New(rand.NewPCG(seed, uint64(1+slices.Index(kinds, how))))}
				j, columns := d.tables(t)
				j = d.vary(j, how, columns)
				for _, plan := range plans {
					for _, workers := range counts {
						t.Log(j.Flags(), plan, workers)
						j.run(t, workers, "--plan", plan, "--rounds", pick(d, "0", "0", "3"), "--overwrite")
						j.readBack(t)
					}
				}
			})
		}
	}
}

// vary returns a kind of join, sometimes with keys as LEFT=RIGHT or with chosen columns.
func (d schemaGenerator) vary(j job, how string, columns [2][]string) job {
	j.How, j.On = how, slices.Clone(j.On)
	// No decimal holds both of these, so a full join has to keep the two columns apart.
	all := strings.Join(slices.Concat(columns[0], columns[1]), "")
	apart := how == "full" && strings.Contains(all, "DECIMAL(30,2)") && strings.Contains(all, "DECIMAL(38,20)")
	for i, key := range j.On {
		if d.IntN(4) == 0 || apart {
			j.On[i] = key + "=" + key
		}
	}
	choose := func(columns []string) (names []string) {
		for _, i := range d.Perm(len(columns))[:1+d.IntN(len(columns))] {
			names = append(names, columns[i][strings.LastIndexByte(columns[i], ' ')+1:])
		}
		return names
	}
	if d.IntN(3) == 0 {
		j.LeftColumns = choose(columns[0])
	}
	if d.IntN(3) == 0 && how != "semi" && how != "anti" {
		j.RightColumns = choose(columns[1])
	}
	return j
}

func TestAFullJoinGivesItsKeyATypeThatHoldsBoth(t *testing.T) {
	parallel(t)
	types := [][2]string{
		{"(i - 2)::SMALLINT", "(i * 1000)::UINTEGER"}, {"(18446744073709551615 - i)::UBIGINT", "-i::BIGINT"},
		{"(i - 2)::INTEGER", "(i * -0.5)::DECIMAL(9,2)"}, {"(-i)::DECIMAL(18,0)", "(i * -0.25)::DECIMAL(9,4)"},
		{"make_timestamp(i * 1000)::TIMESTAMP_MS", "make_timestamp_ns(i * 500000)"},
	}
	j := newJob(t, false)
	var columns [2][]string
	for i, pair := range types {
		j.On = append(j.On, fmt.Sprint("k", i))
		for side := range columns {
			columns[side] = append(columns[side], fmt.Sprintf("if(i < 5, %s, NULL) AS k%d", pair[(side+i)%2], i))
		}
	}
	write(t, j.Left+"/a.parquet", "SELECT "+strings.Join(columns[0], ", ")+" FROM range(6) t(i)")
	write(t, j.Right+"/a.parquet", "SELECT "+strings.Join(columns[1], ", ")+" FROM range(7) t(i)")
	j.How = "full"
	j.run(t, 2)
}

func TestAnInfiniteTimestampMatchesItselfInAnyUnit(t *testing.T) {
	parallel(t)
	j := newJob(t, false)
	j.On = []string{"k"}
	const times = "SELECT k::%s AS k, k AS spelled FROM unnest(['infinity', '-infinity', '2024-02-29']) t(k)"
	write(t, j.Left+"/a.parquet", fmt.Sprintf(times, "TIMESTAMP_MS"))
	write(t, j.Right+"/a.parquet", fmt.Sprintf(times, "TIMESTAMP_NS"))
	for _, j.How = range []string{"inner", "full"} {
		for range 2 {
			if r := j.run(t, 2, "--overwrite"); r.RowsOut != 3 {
				t.Errorf("the %s join has %d rows", j.How, r.RowsOut)
			}
			j.Left, j.Right = j.Right, j.Left
		}
	}
}

func TestTheSummaryCountsRowsWithNoPartner(t *testing.T) {
	parallel(t)
	j := newJob(t, false)
	write(t, j.Left+"/a.parquet", "SELECT nullif(i, 0) AS id, i % 2 AS day FROM range(100) t(i)")
	write(t, j.Right+"/a.parquet", "SELECT i AS sample, i % 2 AS day FROM range(70, 107) t(i)")
	j.On, j.How = []string{"id=sample", "day"}, "left"
	result, r := j.attempt(t, 2)
	j.check(t)
	if text := result.String(); r.Notes.Unmatched.Left != 70 || r.Notes.Unmatched.Right != 7 || !strings.Contains(text, "; 70 rows found no partner") {
		t.Errorf("the report has %+v, and the summary is %s", r.Notes, text)
	}

	for _, other := range [][]string{{"--how", "anti"}, {"--left-columns", "id"}, {"--right-columns", "sample"}} {
		if result, _ := j.attempt(t, 2, other...); result.Status != 2 {
			t.Errorf("the output was taken for that of a join with %q: %s", other, result)
		}
	}
	j.On = []string{"id = sample", " day"}
	if result, r := j.attempt(t, 2, "--overwrite"); r.Notes.Unmatched.Left != 70 {
		t.Errorf("with spaces around the keys: %s", result)
	}
	command.Succeed(t, nil, j.args("verify")...)
}

// Each table has a wide column between the chosen ones, in row groups small
// enough that one request could fetch several whole.
func TestColumnsThatAreNotChosenAreNeverFetched(t *testing.T) {
	parallel(t)
	j := newJob(t, true)
	const query = "SELECT i AS k, md5(i::VARCHAR) || md5((-i)::VARCHAR) AS wide, i %% 7 AS narrow FROM range(%d) t(i)"
	write(t, j.Left+"/a.parquet", fmt.Sprintf(query, 60_000), "ROW_GROUP_SIZE 2048")
	write(t, j.Right+"/a.parquet", fmt.Sprintf(query, 30_000), "ROW_GROUP_SIZE 2048")
	j.On, j.How, j.LeftColumns, j.RightColumns = []string{"k"}, "left", []string{"narrow"}, []string{"narrow"}
	for _, plan := range []string{"shuffle", "lookup"} {
		proxy, err := s3proxy.Start(j.server.Endpoint, nil)
		must(t, err)
		command.Succeed(t, s3server.Env(proxy.Endpoint), j.args("join", "--workers", "3", "--plan", plan, "--overwrite")...)
		proxy.Close()
		j.check(t)
		for _, path := range []string{j.Left + "/a.parquet", j.Right + "/a.parquet"} {
			if all, wide := bytesFetched(t, proxy, j.url(path), path, "wide"); all == 0 || wide > 0 {
				t.Errorf("by %s, %d of the %d bytes fetched from %s were of a column that was not chosen", plan, wide, all, path)
			}
		}
	}
}

// bytesFetched counts the bytes of a file that were asked for, and those among them
// that are of one column. It leaves out requests for the footer, whose size has to be guessed.
func bytesFetched(t *testing.T, proxy *s3proxy.Proxy, url, path, column string) (all, ofColumn int64) {
	info, err := os.Stat(path)
	must(t, err)
	ranges := []string{"(0, 0)"}
	for _, r := range proxy.Records() {
		if r.Op != "get" || url != "s3://"+r.Bucket+"/"+r.Key {
			continue
		}
		var first, last int64
		_, err := fmt.Sscanf(r.Range, "bytes=%d-%d", &first, &last)
		must(t, err)
		if last < info.Size()-1 {
			ranges, all = append(ranges, fmt.Sprintf("(%d, %d)", first, last+1)), all+last+1-first
		}
	}
	return all, value[int64](t, fmt.Sprintf(`SELECT sum(greatest(least(b, start + size) - greatest(a, start), 0))::BIGINT FROM (VALUES %s) r(a, b),
		(SELECT coalesce(dictionary_page_offset, data_page_offset) AS start, total_compressed_size AS size FROM parquet_metadata(%s) WHERE path_in_schema = %s)`,
		strings.Join(ranges, ", "), duck.Quote(path), duck.Quote(column)))
}
