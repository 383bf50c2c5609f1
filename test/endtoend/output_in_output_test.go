package endtoend

import (
	"os"
	"strings"
	"testing"
)

func TestAnOutputInAFolderOfAnotherAddsNoRowsToIt(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		const once = "SELECT k, k % 2 AS p FROM range(50) t(k)"
		outer := c.output("joined")
		if result := c.join(c.at(outer[0]), c.Left+"/joined/sample/today", "--how", "semi"); result.Status != 2 || !strings.Contains(result.Stderr, "would be a folder of the output") {
			c.Fatal(result)
		}
		c.output("backup")
		must(c.T, os.Rename(c.Left+"/backup", c.Left+"/joined/joined"))
		c.bothRefuse(c.at("joined"), "variants/joined/_SUCCESS lists")
		c.bothRefuse(c.at("**/*.parquet"), "variants/joined/_SUCCESS lists")
		c.joins(c.at("joined/*.parquet"), once)
		c.joins(c.at("joined/joined"), once)
	})
}
