package endtoend

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"
)

// isRefusedAgain checks that the command of a finished join is refused now.
func (c tableTrial) isRefusedAgain(left, out, phrase string) {
	c.Helper()
	result := c.join(left, out)
	if result.Status != 2 {
		c.Errorf("want a refusal from %s", result)
	}
	c.mentions(result.Stderr, phrase)
}

func TestAFinishedJobsCommandIsRefusedIfItsTableIsNoLongerWhole(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		const theirs = "part-00000-tid-1-6f15e379-0541-4f44-a980-81066051dbe8-7-1-c000.parquet"
		c.output("first")
		second := c.output("second")
		c.put("third/"+theirs, "i AS k, i % 2 AS p")
		var out string
		c.without(func() {
			_, out = c.joins(c.at(""), "SELECT k, k % 2 AS p FROM range(50) t(k), range(2)")
			c.without(func() { c.isRefusedAgain(c.at(""), out, "first is the output of a job that has not finished") }, "first/_SUCCESS")
			c.putText("third/_committed_2", `{"removed": ["`+theirs+`"]}`)
			c.isRefusedAgain(c.at(""), out, "Databricks")
			must(c.T, os.Remove(c.Left+"/third/_committed_2"))
			c.mentions(c.join(c.at(""), out).Stdout, "finished already")
		}, "second")
		c.without(func() { c.isRefusedAgain(c.at(""), out, "second is the output of a job that has not finished") }, append(second, "second/_SUCCESS")...)
	})
}

func TestAnInputThatIsRewrittenWithItsSizeAndTimeMakesAnotherJob(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		put := func(columns string) {
			c.put("a.parquet", columns, "COMPRESSION uncompressed")
			must(c.T, os.Chtimes(c.Left+"/a.parquet", time.Time{}, time.Unix(1700000000, 0)))
		}
		put("i AS k, i AS x")
		_, out := c.joins(c.at(""), "SELECT k, k AS x FROM range(50) t(k)")
		c.mentions(c.join(c.at(""), out).Stdout, "finished already")
		if c.server == nil { // A directory's files have a change time, so not even the footer need differ.
			put("i AS k, 49 - i AS x")
			c.isRefusedAgain(c.at(""), out, "a.parquet was changed")
		}
		put("i AS k, -i AS x")
		c.isRefusedAgain(c.at(""), out, "a.parquet was changed")
	})
}

func TestOnlyTheSameRunIDReportsAJoinOfAFileWithoutAnETag(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		c.put("a.parquet", "i AS k")
		_, out := c.joins(c.at(""), "SELECT k FROM range(50) t(k)", "--run-id", "monday")
		for _, id := range []string{"monday", "tuesday", ""} {
			switch again := c.join(c.at(""), out, "--run-id", id); {
			case c.server == nil || id == "monday":
				c.mentions(again.Stdout, "finished already")
			case again.Status != 2:
				c.Errorf("want a refusal from %s", again)
			default:
				c.mentions(again.Stderr, "an input has no ETag: give --run-id monday")
			}
		}
	})
}

func TestACopyOfAFileIsRefusedUnlessItIsNamed(t *testing.T) {
	c := newTableTrial(t, false)
	const original = "d/a.snappy.parquet"
	c.put(original, "i AS k")
	for _, name := range []string{"d/a.snappy (1).parquet", "d/a(1).snappy.parquet", "d/a.snappy copy 2.parquet", "d/a.snappy 2.parquet", "d/a.snappy - Kopie.parquet",
		"d/a-Copy1.snappy.parquet", "d/a.snappy.sync-conflict-20270109-010203-ABCDEFG.parquet", "d/Copy of a.snappy.parquet", "d/a_old.snappy.parquet",
		"d copy/a.snappy.parquet", "d.bak/a.snappy.parquet"} {
		c.put(name, "i AS k")
		c.bothRefuse(c.at(""), name+" is a copy of", original)
		must(t, os.Remove(c.Left+"/"+name))
	}
	c.put("d/a (1).snappy.parquet", "i AS k")
	c.joins(c.list(original, "d/a (1).snappy.parquet"), "SELECT k FROM range(50) t(k), range(2)")
}

func TestACopyThatKeepsAUniqueNameIsRefused(t *testing.T) {
	c := newTableTrial(t, false)
	const stem = "part-00000-6f1c2b9e-3a47-4d0c-9b55-0e8f7a1d2c34"
	c.put("p=1/"+stem+".parquet", "i AS k")
	for _, name := range []string{"table/" + stem, "copy_of_" + stem, "backup-" + stem, stem + "のコピー"} {
		name = "p=1/" + name + ".parquet"
		c.put(name, "i AS k")
		c.bothRefuse(c.at(""), name+" is a copy of")
		must(t, os.Remove(c.Left+"/"+name))
	}
	c.put("p=1/"+stem+"-1.parquet", "i AS k")
	c.put("p=2/"+stem+".parquet", "i AS k")
	c.joins(c.at(""), c.read("hive_partitioning = true", "*/*.parquet"))
}

func TestACopyWithAUniqueNameIsRefusedInAnyFolder(t *testing.T) {
	c := newTableTrial(t, false)
	const name = "6f1c2b9e3a474d0c9b550e8f7a1d2c34-0.parquet"
	c.put("night/1/"+name, "i AS k")
	for _, added := range []string{"", "backup/1/", "old/2/", "night/1/backup/old/", "backup/copy_of_"} {
		c.put(added+name, "i AS k")
		c.bothRefuse(c.at(""), c.Left+"/"+added+name, "is a copy of")
		must(t, os.Remove(c.Left+"/"+added+name))
	}
	c.put("night/20/"+name, "i AS k")
	c.put("other/1/"+name, "49 - i AS k")
	c.joins(c.at(""), "SELECT k FROM range(50) t(k), range(3)")
}

func TestACopyInAFolderThatDiffersOnlyInNumbersIsRefused(t *testing.T) {
	const pyarrows, sparks = "/6f1c2b9e3a474d0c9b550e8f7a1d2c34-0.parquet", "/part-00000-6f1c2b9e-3a47-4d0c-9b55-0e8f7a1d2c34-c000.parquet"
	for original, copied := range map[string]string{
		"night1" + pyarrows: "night2" + pyarrows, "2026-01-01" + sparks: "2026-01-02" + sparks, "2027-01-01/c=1" + pyarrows: "2027-01-02/c=1" + pyarrows,
	} {
		t.Run(original[:6], func(t *testing.T) {
			c := newTableTrial(t, false)
			c.put(original, "i AS k")
			c.put(copied, "i AS k")
			c.bothRefuse(c.at(""), "is a copy of")
		})
	}
}

func TestFilesThatAreAlikeOnlyInBytesOrOnlyInNameAreRead(t *testing.T) {
	c := newTableTrial(t, false)
	names := []string{"c=York/a.parquet", "c=York/b.parquet", "c=York/ab.parquet", "c=York/a1.parquet", "c=York/a_1.parquet", "c=York/a-0-1.parquet",
		"c=York/a_copy_1.parquet", "c=York City/a.parquet"}
	for _, name := range names {
		c.put(name, "i AS k", "COMPRESSION uncompressed")
	}
	c.put("c=York/a (1).parquet", "49 - i AS k", "COMPRESSION uncompressed")
	for _, name := range []string{"empty.parquet", "empty (1).parquet"} {
		write(t, c.Left+"/c=York/"+name, "SELECT i AS k FROM range(0) t(i)")
	}
	c.joins(c.at(""), c.read("hive_partitioning = true", "*/*"))
}

func TestAStoredPartitionValueMustBeOneThatItsPathCanMean(t *testing.T) {
	c := newTableTrial(t, false)
	for i, test := range []struct{ path, same, other string }{
		{"2024-06-01%2000%3A00%3A00", "TIMESTAMP '2024-06-01'", "TIMESTAMP '2024-06-01 01:00:00'"},
		{"2024-06-01", "TIMESTAMP_MS '2024-06-01'", "TIMESTAMP_MS '2024-06-02'"},
		{"1960-06-01T00:00:00.000000001", "TIMESTAMP_NS '1960-06-01 00:00:00.000000001'", "TIMESTAMP_NS '1960-06-01'"},
		{"2024-06-01 02:00:00.000%2B02", "TIMESTAMPTZ '2024-06-01 00:00:00Z'", "TIMESTAMPTZ '2024-06-01 02:00:00Z'"},
		{"2024-06-01 05:45:00", "TIMESTAMPTZ '2024-06-01 05:45:00Z'", "TIMESTAMPTZ '2024-06-02 05:45:00Z'"},
		{"2024-06-01 00:00:00", "TIMESTAMPTZ '2024-06-01 00:00:00Z'", "TIMESTAMPTZ '2024-06-01 03:00:00Z'"},
		{"1900-01-01 00:00:00%2B05:21", "TIMESTAMPTZ '1899-12-31 18:38:50Z'", "TIMESTAMPTZ '1899-12-31 18:38:00Z'"},
		{"1971-01-01 00:00:00-00:45", "TIMESTAMPTZ '1971-01-01 00:44:30Z'", "TIMESTAMPTZ '1971-01-01 00:44:00Z'"},
		{"2024-06-01 05:30:00%2B05:30", "TIMESTAMPTZ '2024-06-01 00:00:00Z'", "TIMESTAMPTZ '2024-06-01 00:00:01Z'"},
		{"10:00:00", "TIME '10:00:00'", "TIME '11:00:00'"},
		{"-1.5", "(-1.5)::DECIMAL(9, 2)", "(-0.15)::DECIMAL(9, 2)"},
		{"1.50", "1.5::DECIMAL(30, 1)", "2.5::DECIMAL(30, 1)"},
		{"4000000000", "4000000000::UINTEGER", "7::UINTEGER"},
		{"True", "true", "false"},
	} {
		table := strconv.Itoa(i)
		c.put(table+"/p="+test.path+"/a.parquet", "i AS k, "+test.same+" AS p")
		c.joins(c.at(table), c.read("hive_partitioning = false", table+"/*/*"))
		c.put(table+"/p="+test.path+"/a.parquet", "i AS k, "+test.other+" AS p")
		refuses := c.refuses
		if strings.HasPrefix(test.same, "TIMESTAMP") {
			refuses = c.bothRefuse
		}
		refuses(c.at(table), `is not what its column "p" holds`)
	}
}

func TestTheNextJobReadsPartitionsWithTheTypesThatTheyHad(t *testing.T) {
	c := newTableTrial(t, false)
	const columns = `i AS k, (i % 2)::VARCHAR AS s, '2024-01-01' AS text, i % 2 = 0 AS b, nullif(i % 2, 0)::SMALLINT AS n,
		18446744073709551615::UBIGINT AS u, 7::UTINYINT AS tiny, DATE '2024-01-01' AS d, NULL::DATE AS none`
	c.put("in.parquet", columns)
	if result := c.join(c.at("in.parquet"), c.Left+"/t/first", "--how", "semi", "--partition-by", "s,text,b,n,u,tiny,d,none"); result.Status != 0 {
		t.Fatal(result)
	}
	types := func(table string) string {
		return value[string](t, "SELECT string_agg(column_type) FROM (DESCRIBE FROM '"+table+"') WHERE column_name != 'label'")
	}
	for _, way := range []string{c.at("t"), c.at("t/first/s=*"), c.list("t/first/s=0", "t/first/s=1")} {
		_, out := c.joins(way, "SELECT "+columns+" FROM range(50) t(i)")
		if got, want := types(out+"/*.parquet"), types(c.Left+"/in.parquet"); got != want {
			t.Errorf("%s has the types %s, not %s", way, got, want)
		}
	}
}

func TestARecordedTypeYieldsToAValueThatItCannotHold(t *testing.T) {
	c := newTableTrial(t, false)
	c.output("ours", "--partition-by", "p")
	c.put("theirs/p=X/a.parquet", "i AS k")
	c.joins(c.at(""), "SELECT k, unnest([(k % 2)::VARCHAR, 'X']) AS p FROM range(50) t(k)")
}

func TestAJobsOutputIsRefusedIfItsFooterIsDamaged(t *testing.T) {
	c := newTableTrial(t, false)
	name := c.output("first")[0]
	data, err := os.ReadFile(c.Left + "/" + name)
	must(t, err)
	c.putText(name, strings.Replace(string(data), "lockstep version", "lockstep versioo", 1))
	c.refuses(c.at("first"), name, "footer does not match its checksum")
}

func TestALinkWhoseTargetIsGoneRefusesItsTable(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a.parquet", "i AS k")
	must(t, os.Symlink("gone.parquet", c.Left+"/b.parquet"))
	c.bothRefuse(c.at(""), "b.parquet is a symbolic link whose target is gone")
}
