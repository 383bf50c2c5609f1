package endtoend

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
	"lockstep/test/duck"
)

// output makes a job's output at a name in the left table, with the keys 0 to 49, and returns its files' names there.
func (c tableTrial) output(name string, flags ...string) (files []string) {
	source := filepath.Join(c.TempDir(), "source.parquet")
	write(c.T, source, "SELECT i AS k, i % 2 AS p FROM range(50) t(i)")
	if result := c.join(source, c.Left+"/"+name, append(flags, "--how", "semi")...); result.Status != 0 {
		c.Fatal(result)
	}
	for _, pattern := range []string{"/*.parquet", "/*/*.parquet"} {
		found, err := filepath.Glob(c.Left + "/" + name + pattern)
		must(c.T, err)
		for _, file := range found {
			files = append(files, strings.TrimPrefix(file, c.Left+"/"))
		}
	}
	return files
}

// without runs check while some names of the left table are elsewhere.
func (c tableTrial) without(check func(), names ...string) {
	aside := func(name string) string { return c.Left + "-" + strings.ReplaceAll(name, "/", "-") }
	for _, name := range names {
		must(c.T, os.Rename(c.Left+"/"+name, aside(name)))
	}
	check()
	for _, name := range names {
		must(c.T, os.Rename(aside(name), c.Left+"/"+name))
	}
}

func TestAJobsOutputIsReadByItsSuccessOrRefused(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		const all, even = "SELECT k, k % 2 AS p FROM range(50) t(k)", "SELECT k, 0::BIGINT AS p FROM range(0, 50, 2) t(k)"
		files := c.output("night/a", "--partition-by", "p")
		first, last := files[0], files[len(files)-1]
		ways := []string{c.at("night/a"), c.at("night"), c.at("night/a/*/*.parquet"), c.at("night/*/p=0/part-*"), c.at("night/a/p=0"), c.at(first), c.list(first), c.declared("k p", first+"\tp=0")}
		if c.server == nil {
			must(c.T, os.Symlink(c.Left+"/"+first, c.Left+"/link"))
			ways = append(ways, c.at("link"))
		}
		refuses := func(phrase string, ways ...string) func() {
			return func() {
				for _, way := range ways {
					c.bothRefuse(way, phrase)
				}
			}
		}
		c.joins(c.at("night"), all)
		c.joins(c.at("night/*/p=0/part-*"), even)
		c.without(refuses(last+" is gone", ways...), last)
		c.without(refuses(last+" is gone", ways[:2]...), last, "night/a/_lockstep")
		c.without(refuses("has not finished", ways...), "night/a/_SUCCESS")
		// Copies of the files alone are a plain table.
		c.without(func() { c.joins(c.at("night"), all) }, "night/a/_SUCCESS", "night/a/_lockstep")

		c.without(func() {
			c.put(last, "i AS k")
			refuses("is not the file", ways[0], c.list(first))()
			c.putText("night/a/_delta_log/0.json", "{}") // Converted, it goes by its log.
			c.joins(c.declared("k", last), "FROM range(50) t(k)")
			must(c.T, os.RemoveAll(c.Left+"/night/a/_delta_log"))
		}, last)
		c.without(func() {
			text, err := os.ReadFile(c.Left + "-night-a-_SUCCESS")
			must(c.T, err)
			for _, length := range []int{0, len(text) / 2} {
				c.putText("night/a/_SUCCESS", string(text[:length]))
				refuses("has not finished", ways[0])()
			}
		}, "night/a/_SUCCESS")

		c.putText("night/a/README", "Last night's.")
		c.joins(c.at("night/a"), all)
		other := filepath.Dir(first) + "/part-00000-0001-000000-0123456789abcdef-depth1.parquet"
		for stray, ways := range map[string][]string{"night/a/p=0/more.parquet": ways[:3], other: {ways[0], c.at(other)}} {
			c.put(stray, "i AS k")
			refuses(stray+" is not a file", ways...)()
			must(c.T, os.Remove(c.Left+"/"+stray))
		}
	})
}

func TestALocationWithNoFileIsRefusedIfTheTableReachesIntoIt(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		c.put("first/in.parquet", "i AS k")
		files := c.output("second")
		for phrase, lost := range map[string][]string{"is gone": files, "has not finished": append([]string{"second/_SUCCESS"}, files...)} {
			c.without(func() {
				c.bothRefuse(c.at(""), phrase)
				c.bothRefuse(c.at("*/*.parquet"), phrase)
				for _, glob := range []string{"*/in.parquet", "*/in*.parquet", "*/*n.parquet"} {
					c.joins(c.at(glob), "FROM range(50) t(k)")
				}
			}, lost...)
		}
	})
}

func TestAGlobOfPartitionsIsRefusedIfALocationHasYetToPublishThem(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		const even = "SELECT k, 0::BIGINT AS p FROM range(0, 50, 2) t(k)"
		c.output("first", "--partition-by", "p")
		c.output("second", "--partition-by", "p")
		c.without(func() {
			for _, glob := range []string{"*/p=0/*.parquet", "*/p=0", "*/*/*.parquet", "**/p=0/part-*"} {
				c.bothRefuse(c.at(glob), "second is the output of a job that has not finished")
			}
			for _, glob := range []string{"*/p?0/*.parquet", "*/*0/*.parquet", "*/[p]*", "*/p=0/*-depth1.parquet", "*/p=0/part-0000[1-9]*", "{first/p=0,second/p=0}/*"} {
				c.refuses(c.at(glob), "second is the output of a job that has not finished")
			}
			c.joins(c.at("f*/p=0/*.parquet"), even)
			c.joins(c.at("{first/p=0,third/p=0}/*"), even)
		}, "second/_SUCCESS", "second/p=0", "second/p=1")
	})
}

func TestASparkJobThatHasNotFinishedIsRefused(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		c.put("t/p=1/part-0.parquet", "i AS k")
		c.put("t/_temporary/0/_temporary/attempt_1/p=1/part-1.parquet", "i AS k")
		c.put("other/part-0.parquet", "i AS k")
		for _, way := range []string{"", "t", "t/p=1", "t/p=*/*.parquet"} {
			c.bothRefuse(c.at(way), "Spark or Hadoop job that has not finished")
		}
		c.joins(c.at("other"), "FROM range(50) t(k)")
		c.joins(c.at("t/_temporary/0/_temporary/attempt_1/p=1"), "FROM range(50) t(k)")
		c.putText("t/_SUCCESS", "") // It may be of the write before an append.
		for _, way := range []string{"", "t", "t/p=1", "t/p=*/*.parquet", "t/p*/*.parquet"} {
			c.bothRefuse(c.at(way), "Spark or Hadoop job that has not finished")
		}
		c.joins(c.list("t/p=1/part-0.parquet"), "SELECT k, 1::BIGINT AS p FROM range(50) t(k)")
		must(c.T, os.RemoveAll(c.Left+"/t/_temporary"))
		c.joins(c.at("t"), "SELECT k, 1::BIGINT AS p FROM range(50) t(k)")
		c.joins(c.at("t/p=1"), "FROM range(50) t(k)")
	})
}

// The second file is half of an append, whose abort has removed _temporary. It should be left out, or the table refused.
// This known issue is expected to show.
func TestGapAFailedSparkAppendThatLeftNoTraceIsRead(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("part-00000-6f15e379-0541-4f44-a980-81066051dbe8-c000.snappy.parquet", "i AS k")
	c.putText("_SUCCESS", "")
	c.put("part-00000-0b7c1d52-93aa-4c0e-8f61-2d4e5a6b7c8d-c000.snappy.parquet", "i + 1 AS k")
	out := c.newOut()
	result := c.join(c.at(""), out)
	if result.Status != 0 || value[int64](t, "SELECT count(*) - count(DISTINCT k) FROM "+duck.Quote(out+"/*.parquet")) == 0 {
		t.Fatalf("this gap has closed, so take it off the known issues: %s", result)
	}
	c.joins(c.at(""), "FROM range(50) t(k) UNION ALL FROM range(1, 51)")
	t.Log("expected failure: the failed append's rows are in the output")
}

func TestFilesThatDatabricksHasNotCommittedAreRefused(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		name := func(id string) string {
			return "part-00000-tid-" + id + "-6f15e379-0541-4f44-a980-81066051dbe8-7-1-c000.snappy.parquet"
		}
		for _, id := range []string{"1", "2"} { // The markers of 1 have been cleared away.
			c.put("p=1/"+name(id), "i AS k")
		}
		c.putText("p=1/_started_2", "")
		refuses := func(id string) {
			for _, way := range []string{"", "p=1", "p=1/part-*"} {
				c.bothRefuse(c.at(way), name(id), "Databricks")
			}
		}
		refuses("2")
		c.putText("p=1/_committed_2", `{"added": ["another attempt's"], "removed": []}`)
		refuses("2")
		c.putText("p=1/_committed_2", `{"added": ["`+name("2")+`"], "removed": ["`+name("1")+`"]}`)
		refuses("1")
		c.joins(c.declared("k", "p=1/"+name("2")), "FROM range(50) t(k)")
		c.putText("p=1/_committed_2", `{"added": ["`+name("2")+`"], "removed": []}`)
		c.joins(c.at("p=1"), "SELECT k FROM range(50) t(k), range(2)")
		c.put("p=1/older.parquet", "i AS k")
		c.putText("p=1/_committed_2", `{"added": ["`+name("2")+`"], "removed": ["older.parquet"]}`)
		c.bothRefuse(c.at("p=1"), "older.parquet", "Databricks")
	})
}

func TestAFileThatMayBeDeadByItsNameIsRefusedUnlessItIsNamed(t *testing.T) {
	const id, isCopy = "6f15e379-0541-4f44-a980-81066051dbe8", "unfinished or left over"
	c := newTableTrial(t, false)
	c.put("t/a.parquet", "i AS k")
	var names []string
	for phrase, dead := range map[string][]string{
		"Hive":     {"base_0000002/000000_0", "base_0000002_v0000009/000000_0", "delta_0000001_0000001_0000/000000_0"},
		"Impala":   {"delta_1_1/3a4f5d6e7b8c9d0e-1f2a3b4c00000000_1234567890_data.0.parq", "base_2/3a4f5d6e7b8c9d0e-1f2a3b4c00000000_987654321_data.0.parq"},
		"Paimon":   {"bucket-0/data-" + id + "-0.parquet"},
		"DuckLake": {"ducklake-" + id + ".parquet"},
		"Iceberg":  {"00000-0-" + id + ".parquet"},
		isCopy: {"b.parquet._COPYING_", "000000_0._COPYING_", "b.parquet.0a1b2c3d.partial", "b.parquet.6eFd01Aa", "b.parquet_.gstmp", "b.parquet.crdownload",
			"b.parquet.part", "b.parquet.download/b.parquet", "b.parquet~", "b.parquet.bak", "a.parquet384756102"},
	} {
		for _, name := range dead {
			c.put("t/"+name, "i AS k", "FIELD_IDS {k: 1}")
			c.bothRefuse(c.at("t"), name, phrase)
			must(t, os.Remove(c.Left+"/t/"+name))
			c.put("named/"+name, "i AS k")
			names = append(names, "named/"+name)
		}
	}
	c.joins(c.list(names...), c.read("hive_partitioning = false", names...))

	c.putText("t/b.parquet.crdownload", "")
	c.refuses(c.at("t"), isCopy)
	c.putText("paimon/snapshot/snapshot-1", "{}")
	c.put("paimon/bucket-0/a.parquet", "i AS k")
	c.bothRefuse(c.at("paimon"), "Paimon")
	c.bothRefuse(c.at("paimon/bucket-0"), "Paimon")
}

func TestAPlainTableThatOnlyLooksLikeAnotherLayoutIsRead(t *testing.T) {
	c := newTableTrial(t, false)
	names := []string{"base_2024/a.parquet", "base_20240101/a.parquet", "delta_20240101_20240102/a.parquet", "bucket-0/data-0.parquet", "snapshot/snapshot-1.parquet",
		"000000_0", "000000_0_copy_1", "a.parquet.gzip", "b.parquet.20240101", "c.parquet-00000-of-00002", "d.tmp.parquet", "part.0.parquet", "x-tid-7-y.parquet",
		"00000-0-6f15e379-0541-4f44-a980-81066051dbe8.parquet", "part-00000-0001-0-0123456789abcdef.parquet"}
	for _, name := range names {
		c.put(name, "i AS k")
	}
	c.putText("_SUCCESS", `{"job": "nightly", "files": ["other.parquet"]}`)
	c.putText("notes.txt~", "An editor's.")
	c.put(".a.parquet.Xb3f9Q", "i AS k") // rsync's
	c.joins(c.at(""), c.read("hive_partitioning = false", names...))
}

func TestAJobThatWasRefusedDoesNotBlockTheTableAroundIt(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		c.put("first/in.parquet", "i AS k")
		refuse := func(context.Context, *lockstep.Round) error { return lockstep.Refuse(os.ErrInvalid) }
		result, err := locksteptest.Run(c.T, lockstep.Program{Name: "test", Step: refuse}, locksteptest.Options{Ranks: 1, Out: c.Left + "/second"}).Wait()
		if logs, _ := filepath.Glob(c.Left + "/second/_lockstep/*/log"); result.Status != "refused" || len(logs) == 0 {
			c.Fatal("it was not refused after its claim:", err)
		}
		c.joins(c.at(""), "FROM range(50) t(k)")
		c.joins(c.at("*/*.parquet"), "FROM range(50) t(k)")
		c.put("second/part-00000-0001-0-0123456789abcdef.parquet", "i + 50 AS k")
		c.bothRefuse(c.at(""), "has not finished")
	})
}

func TestAFailedJobStillBlocksTheTableAroundItAfterARefusedResume(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		c.put("first/in.parquet", "i AS k")
		for i, end := range []func(error) error{lockstep.Fatal, lockstep.Refuse, lockstep.Refuse} { // The last is a new job.
			step := func(context.Context, *lockstep.Round) error { return end(os.ErrInvalid) }
			result, err := locksteptest.Run(c.T, lockstep.Program{Name: "test", Step: step, Inputs: lockstep.NoInputs}, locksteptest.Options{Ranks: 1, Out: c.Left + "/second"}).Wait()
			if (result.Status == "refused") != (i > 0) || !strings.Contains(result.Reason, os.ErrInvalid.Error()) {
				c.Fatalf("run %d has ended with %v", i, err)
			}
			c.bothRefuse(c.at(""), "has not finished")
		}
	})
}
