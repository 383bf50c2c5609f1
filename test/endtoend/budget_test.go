package endtoend

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/test/command"
	"lockstep/test/s3proxy"
	"lockstep/test/s3server"
)

// What the job below takes today. After a change that saves some, copy the new figures from
//
//	go test ./endtoend -run TestAJobKeepsToItsRequestsAndBytes -v
const (
	busiestWorkerRequests = 11
	meanWorkerRequests    = 11
	coordinatorRequests   = 111 // all that the store saw and no worker reported, so the command's own too
	outputBytes           = 229291395
)

// allowedGrowth is under a tenth, so that a tenth is noticed.
const allowedGrowth = 0.07

// sentRequests are the counts of a rank in a report.
type sentRequests struct {
	Reads   float64 `json:"store_reads"`
	Writes  float64 `json:"store_writes"`
	Retries float64 `json:"store_retries"`
}

// firstTries leaves out hedges and retries, which vary with the machine's load.
func (s sentRequests) firstTries() float64 { return s.Reads + s.Writes - s.Retries }

func TestAJobKeepsToItsRequestsAndBytes(t *testing.T) {
	if s3server.Kind() != s3server.Versitygw {
		t.Skip("the figures are versitygw's")
	}
	parallel(t)
	j := newJob(t, true)
	j.On = []string{"sample_id"}
	command.Succeed(t, j.env(), "gen", "--out", j.url(filepath.Dir(j.Left)), "--seed", "1",
		"--variants", "4000000", "--samples", "600000", "--variant-files", "16", "--sample-files", "4")
	proxy, err := s3proxy.Start(j.server.Endpoint, nil)
	must(t, err)
	defer proxy.Close()
	path := filepath.Join(t.TempDir(), "report.json")
	// The plan and the recheck are the main job's, and nothing is left to depend on this machine's size.
	command.Succeed(t, append(s3server.Env(proxy.Endpoint), "GOMAXPROCS=2"),
		j.args("join", "--workers", "4", "--memory", "1GiB", "--link-rate", "625mbit", "--plan", "lookup", "--codec", "snappy", "--recheck", "never", "--report", path)...)
	seen, twins := countCalls(proxy.Records()), countTwins(proxy.Records())
	command.Succeed(t, j.env(), j.args("verify")...)

	var r struct {
		Ranks []sentRequests
		Notes struct {
			Copies struct{ Deals, Asked float64 } `json:"second_copies"`
		}
	}
	data, err := os.ReadFile(path)
	must(t, err)
	must(t, json.Unmarshal(data, &r))
	// Deals vary with the load too. One takes a read, and up to three writes and two requests to publish its file.
	// So do the second servers that are asked when a worker is half a second late. One reads a footer and its rows.
	var workers, busiest float64
	copies := r.Notes.Copies
	if others := float64(len(r.Ranks) - 1); copies.Deals > others { // Or needless deals would raise their own budget.
		t.Errorf("a clean run made %v deals, where none is usual, and %v would relieve a late worker", copies.Deals, others)
	}
	ofWorkers, ofCoordinator := 4*copies.Deals+2*copies.Asked+twins, 2*copies.Deals+twins
	for _, rank := range r.Ranks {
		workers, busiest = workers+rank.firstTries(), max(busiest, rank.firstTries())
	}
	for _, figure := range []struct {
		name       string
		got, today float64
	}{
		{"busiestWorkerRequests", busiest, busiestWorkerRequests + ofWorkers},
		{"meanWorkerRequests", workers / float64(len(r.Ranks)), meanWorkerRequests + ofWorkers/float64(len(r.Ranks))},
		{"coordinatorRequests", seen - workers, coordinatorRequests + ofCoordinator},
		{"outputBytes", parquetBytes(t, j.out), outputBytes},
	} {
		t.Logf("%s = %.10g", figure.name, figure.got)
		if !(figure.got > 0) || figure.got > figure.today*(1+allowedGrowth) {
			t.Errorf("%s is %.10g, and was %.10g", figure.name, figure.got, figure.today)
		}
	}
}

// countCalls counts the requests whose number does not go by the clock. It leaves out:
//   - repeats, which are hedges or retries;
//   - one more look at an object for each repeated completion, since a hedge may be answered before its twin has made the object;
//   - all but the first poll of each key at which a coordinator looks for a rival's claim or log entry.
func countCalls(records []s3proxy.Record) (count float64) {
	polled, looked, repeatedCompletions := map[string]bool{}, map[string]bool{}, map[string]int{}
	for _, r := range records {
		if r.Op == "complete" && r.IsRepeat() {
			repeatedCompletions[r.Key]++
		}
	}
	for _, r := range records {
		isPoll := (r.Op == "get" || r.Op == "list") && strings.Contains(r.Key, "/claims/") ||
			r.Op == "get" && strings.Contains(r.Key, "/log/") && r.Status == http.StatusNotFound
		switch {
		case r.IsRepeat(), isPoll && polled[r.Key]:
		case r.Op == "head" && looked[r.Key] && repeatedCompletions[r.Key] > 0:
			repeatedCompletions[r.Key]--
		default:
			count++
			polled[r.Key] = polled[r.Key] || isPoll
			looked[r.Key] = looked[r.Key] || r.Op == "head"
		}
	}
	return count
}

// countTwins counts the repeats that one more request may follow: to abort a second upload, or to see whose object was created.
func countTwins(records []s3proxy.Record) (count float64) {
	for _, r := range records {
		if r.IsRepeat() && (r.Op == "begin" || r.Op == "put" && r.IfNoneMatch) {
			count++
		}
	}
	return count
}

func parquetBytes(t *testing.T, dir string) (bytes float64) {
	files, err := filepath.Glob(filepath.Join(dir, "*.parquet"))
	must(t, err)
	for _, name := range files {
		info, err := os.Stat(name)
		must(t, err)
		bytes += float64(info.Size())
	}
	return bytes
}
