package endtoend

import (
	"strings"
	"testing"
)

func TestNamesThatDifferInACaseOutsideASCIIAreTwoColumns(t *testing.T) {
	t.Run("in two files", func(t *testing.T) {
		c := newTableTrial(t, false)
		c.put("a.parquet", `i AS k, 1 AS "Δ", {'É': 1} AS s`)
		c.put("b.parquet", `i AS k, 2 AS "δ", {'é': 2} AS s`)
		c.joins(c.at(""), c.read("hive_partitioning = false", "a.parquet", "b.parquet"))
		c.wantValues(c.succeeds("--left-where", `"δ" = 2`), `"Δ"`, "-")
	})
	t.Run("in a file and its path", func(t *testing.T) {
		c := newTableTrial(t, false)
		c.put("δ=7/a.parquet", `i AS k, 0.5::DOUBLE AS "Δ"`)
		c.joins(c.at(""), c.read("hive_partitioning = true", "δ=7/a.parquet"))
	})
}

// DuckDB gives no suffix, and Spark cannot read its file.
func TestAColumnThatSparkWouldTakeForAnotherGetsASuffix(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a.parquet", `i AS k, 1 AS "Δ"`)
	write(t, c.Right+"/a.parquet", `SELECT 1::BIGINT AS k, 2 AS "δ"`)
	c.wantValues(c.succeeds(), `"δ_1"`, "2")
	c.succeeds("--partition-by", "δ_1")
	if result := c.join(c.at(""), c.newOut(), "--partition-by", "δ"); result.Status != 2 || !strings.Contains(result.Stderr, `"δ_1"`) {
		t.Error(result)
	}
}

func TestAUserMayNameAColumnInAnyCase(t *testing.T) {
	c := newTableTrial(t, false)
	c.On = []string{"é"}
	c.put("a.parquet", `i AS "É", i % 2 AS "Δ", i AS v`)
	write(t, c.Right+"/a.parquet", `SELECT 1::BIGINT AS "é"`)
	out := c.succeeds("--left-where", `"δ" = 1`, "--left-columns", "é,δ,v", "--partition-by", "δ")
	c.wantValues(out+"/Δ=1", "v", "1")
}

func TestVerifyExpectsASuffixWhereTheJoinGivesOne(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a.parquet", `i AS k, 1 AS "İl", 2 AS "σ", 3 AS s`)
	write(t, c.Right+"/a.parquet", `SELECT 1::BIGINT AS k, 4 AS il, 5 AS "ς", 6 AS "ſ"`)
	c.succeeds()
	c.succeeds("--partition-by", "k")
}
