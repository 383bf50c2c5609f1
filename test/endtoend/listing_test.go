package endtoend

import (
	"os"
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
		put := func(columns string) { // The two have one footer.
			c.put("a.parquet", columns, "COMPRESSION uncompressed")
			must(c.T, os.Chtimes(c.Left+"/a.parquet", time.Time{}, time.Unix(1700000000, 0)))
		}
		put("i AS k, i AS x")
		_, out := c.joins(c.at(""), "SELECT k, k AS x FROM range(50) t(k)")
		c.mentions(c.join(c.at(""), out).Stdout, "finished already")
		put("i AS k, 49 - i AS x")
		c.isRefusedAgain(c.at(""), out, "a.parquet was changed")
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
