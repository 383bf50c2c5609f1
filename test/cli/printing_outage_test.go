package cli_test

import (
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/test/command"
	"lockstep/test/s3proxy"
	"lockstep/test/s3server"
)

func TestAQuerysRowsArePrintedThroughAnOutage(t *testing.T) {
	t.Parallel()
	const outage = 70 * time.Second // A request without a job's patience is tried for a minute.
	table := t.TempDir() + "/t.csv"
	if err := os.WriteFile(table, []byte("n\n20\n22\n"), 0o666); err != nil {
		t.Fatal(err)
	}
	proxy, err := s3proxy.Start(s3server.ForTest(t).Endpoint, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	var committed, refused atomic.Bool
	began := sync.OnceValue(time.Now)
	proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		if r.Op == "complete" && strings.HasSuffix(r.Key, "_SUCCESS") {
			committed.Store(true)
		}
		if committed.Load() && r.Op == "get" && strings.HasSuffix(r.Key, ".parquet") && time.Since(began()) < outage {
			refused.Store(true)
			return s3proxy.Unavailable
		}
		return s3proxy.None
	})
	result := command.Succeed(t, s3server.Env(proxy.Endpoint),
		"sql", "SELECT sum(n) AS n FROM t", "--table", "t="+table, "--workers", "1", "--no-namespaces", "--scratch", "s3://"+s3server.Bucket+"/scratch")
	if result.Stdout != "n\n42\n" || !refused.Load() {
		t.Errorf("requests were refused: %v; %v", refused.Load(), result)
	}
}
