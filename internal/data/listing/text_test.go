package listing

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestANameThatMeansAnotherFileInEachProcessIsRefused(t *testing.T) {
	dir := t.TempDir()
	file, err := os.Create(dir + "/a.csv")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	descriptor := fmt.Sprint("/dev/fd/", file.Fd())
	for link, target := range map[string]string{"own.csv": descriptor, "further.csv": "own.csv", "plain.csv": "a.csv"} {
		if err := os.Symlink(target, dir+"/"+link); err != nil {
			t.Fatal(err)
		}
	}
	for url, isRefused := range map[string]bool{descriptor + "#format=csv": true, dir + "/further.csv": true, dir + "/plain.csv": false} {
		if _, err := List(t.Context(), Source{URL: url}); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "another file in each process") {
			t.Errorf("%s gives %v", url, err)
		}
	}
}
