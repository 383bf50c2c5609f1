package engine_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	parquetgo "github.com/parquet-go/parquet-go"

	"lockstep"
	"lockstep/join"
	"lockstep/locksteptest"
)

// slowLink is the limit of any join. Workers in this process are only told of it.
const slowLink = 100e3

// expectCodec checks what a job says of its codec, and every chunk that it wrote.
func expectCodec(t *testing.T, result lockstep.Result, out, want string) {
	t.Helper()
	if result.Notes["codec"] != want || result.Notes["codec_reason"] == "" {
		t.Errorf("the codec is %v and not %s: %v", result.Notes["codec"], want, result.Notes["codec_reason"])
	}
	files, err := filepath.Glob(out + "/*.parquet")
	if err != nil || len(files) == 0 {
		t.Fatalf("there are no files: %v", err)
	}
	for _, name := range files {
		data, err := os.ReadFile(name)
		must(t, err)
		f, err := parquetgo.OpenFile(strings.NewReader(string(data)), int64(len(data)))
		must(t, err)
		for _, group := range f.Metadata().RowGroups {
			for _, chunk := range group.Columns {
				if got := chunk.MetaData.Codec.String(); !strings.EqualFold(got, want) {
					t.Fatalf("%s has a chunk in %s, and not %s", name, got, want)
				}
			}
		}
	}
}

func TestTheCodecGoesByTheLinkUnlessItIsNamed(t *testing.T) {
	for _, c := range []struct {
		named string
		rate  int64
		want  string
	}{{"", 0, "snappy"}, {"", slowLink, "zstd"}, {"auto", slowLink, "zstd"}, {"snappy", slowLink, "snappy"}, {"zstd", 0, "zstd"}} {
		args := join.Args{Left: rowsOf(6000, below(900)).write(t), Right: rowsOf(900, unique).write(t), On: []string{"key"}, Codec: c.named}
		job := lockstep.Job{Out: t.TempDir(), Workers: 2, LinkRate: c.rate, Platform: new(lockstep.InProcess)}
		planned, err := join.DryRun(t.Context(), args, job)
		must(t, err)
		result, err := join.Run(t.Context(), args, job)
		must(t, err)
		expectCodec(t, planned, job.Out, c.want)
		expectCodec(t, result, job.Out, c.want)
	}
}

func TestAJobThatIsResumedOnAnotherLinkKeepsItsCodec(t *testing.T) {
	for want, rates := range map[string][2]int64{"zstd": {slowLink, 0}, "snappy": {0, slowLink}} {
		c := trial{left: rowsOf(6000, below(900)), right: rowsOf(900, unique), options: locksteptest.Options{Ranks: 2, Out: t.TempDir(), LinkRate: rates[0]}}
		c.options.Args, _ = json.Marshal(join.Args{Left: c.left.write(t), Right: c.right.write(t), On: []string{"key"}, MinRounds: 4})
		_, err := locksteptest.Run(t, around(func(ctx context.Context, r *lockstep.Round, step lockstep.Step) error {
			if r.Number() == 4 {
				return lockstep.Fatal(errors.New("interrupted"))
			}
			return step(ctx, r)
		}), c.options).Wait()
		if err == nil {
			t.Fatal("the job was not interrupted")
		}
		c.options.LinkRate = rates[1]
		expectCodec(t, c.check(t, locksteptest.Run(t, join.Program, c.options)), c.options.Out, want)
	}
}

func TestAJoinThatChoseZstandardIsNotTakenForOneThatAsksForSnappy(t *testing.T) {
	args := join.Args{Left: rowsOf(6000, below(900)).write(t), Right: rowsOf(900, unique).write(t), On: []string{"key"}}
	job := lockstep.Job{Out: t.TempDir(), Workers: 2, LinkRate: slowLink, Platform: new(lockstep.InProcess)}
	_, err := join.Run(t.Context(), args, job)
	must(t, err)
	args.Codec = "snappy"
	if _, err := join.Run(t.Context(), args, job); !errors.Is(err, lockstep.ErrRefused) || !strings.Contains(err.Error(), " codec") {
		t.Errorf("got %v", err)
	}
}
