package listing

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestAListIsReadAsEditorsSaveIt(t *testing.T) {
	dir := t.TempDir()
	os.WriteFile(dir+"/odd ", nil, 0o666)
	os.WriteFile(dir+"/list", []byte("\ufeff/a b.parquet  \r\n \n  s3://b/c.parquet \tchrom=chr 1 \n"+dir+"/odd \n"), 0o666)
	source, err := Named("@" + dir + "/list")
	if want := []string{"/a b.parquet", "s3://b/c.parquet\tchrom=chr 1", dir + "/odd "}; err != nil || !slices.Equal(source.List, want) {
		t.Errorf("got %q, %v", source.List, err)
	}
	os.WriteFile(dir+"/list", []byte("\xff\xfea\x00"), 0o666)
	if _, err := Named("@" + dir + "/list"); err == nil || !strings.Contains(err.Error(), "UTF-16") {
		t.Errorf("the error is %v", err)
	}
}
