package listing

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
)

func serveBucket(t *testing.T, answer http.HandlerFunc) {
	server := httptest.NewServer(answer)
	t.Cleanup(server.Close)
	for name, value := range map[string]string{"ENDPOINT_URL_S3": server.URL, "REGION": "here", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
}

func TestALogThatMayNotBeListedIsRefusedIfItIsSeenToExist(t *testing.T) {
	serveBucket(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/bucket/delta/_delta_log/_last_checkpoint" {
			w.WriteHeader(http.StatusForbidden)
		}
		w.Header().Set("ETag", "version")
		w.Write([]byte("{}"))
	})
	f, delta, local := new(Finder), layouts[0], t.TempDir()
	if err := os.Mkdir(local+"/"+delta.log, 0); err != nil {
		t.Fatal(err)
	}
	for name, err := range map[string]error{
		"in a bucket":    f.checkLog(t.Context(), "s3://bucket/delta", delta),
		"in a directory": f.checkUnlistedLog(t.Context(), local, delta), // The test's user may be one who can list anything.
	} {
		if err == nil || !strings.Contains(err.Error(), "is a Delta table") {
			t.Errorf("%s, it gives %v", name, err)
		}
	}
	if err := f.checkLog(t.Context(), "s3://bucket/plain", delta); !errors.Is(err, errBarred) {
		t.Errorf("a table above which all is forbidden is refused: %v", err)
	}
}

func TestAPartitionIsRefusedIfItsTablesLogMayNotBeLookedFor(t *testing.T) {
	var file bytes.Buffer
	if err := parquet.Write(&file, []struct{ K int64 }{{1}}); err != nil {
		t.Fatal(err)
	}
	const key, refusal = "team=x/table/p=a/q=b/0.parquet", "may not look for a log"
	for _, test := range []struct{ input, allowed, want string }{
		{"team=x/table/p=a", "team=x/table/p=a", refusal},
		{"team=x/table/p=a/q=b", "team=x/table/p=a", refusal},
		{"team=x/table/p=a/*/*.parquet", "team=x/table/p=a", refusal},
		{"team=x/table/p=*", "team=x/table/p=", refusal},
		{"team=x/table/p=a", "team=x/table/", "<nil>"},
		{"team=x/table", "team=x/table/", "<nil>"},
		{key, "team=x/table/p=a", "<nil>"},
	} {
		isBarred := func(name string) bool { return !strings.HasPrefix(name, test.allowed) }
		for _, source := range []Source{{URL: "s3://bucket/" + test.input}, {List: []string{"s3://bucket/" + test.input}}} {
			if err := inspectBehind(t, isBarred, key, file.Bytes(), source); !strings.Contains(fmt.Sprint(err), test.want) {
				t.Errorf("%s, with access to %s, gives %v, and not %s", source, test.allowed, err, test.want)
			}
		}
	}
}

// inspectBehind inspects a table in a bucket of one file, in which some other names are barred.
func inspectBehind(t *testing.T, isBarred func(name string) bool, key string, file []byte, source Source) error {
	serveBucket(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Amz-Request-Id", "1")
		switch prefix := r.URL.Query().Get("prefix"); {
		case r.URL.Path == "/bucket/"+key:
			w.Header().Set("ETag", `"v"`)
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(file))
		case prefix != "" && strings.HasPrefix(key, prefix):
			fmt.Fprintf(w, "<Page><IsTruncated>false</IsTruncated><Contents><Key>%s</Key><Size>%d</Size><ETag>v</ETag></Contents></Page>", key, len(file))
		case isBarred(prefix + strings.TrimPrefix(r.URL.Path, "/bucket/")):
			w.WriteHeader(http.StatusForbidden)
		case prefix != "":
			fmt.Fprint(w, "<Page><IsTruncated>false</IsTruncated></Page>")
		default:
			w.WriteHeader(http.StatusNotFound)
		}
	})
	l, err := List(t.Context(), source)
	if err == nil {
		_, err = l.Check(t.Context(), new(Stores), l.Files)
	}
	return err
}

func TestAFormatsFilesAreKnownByNameAndFooterWithoutTheirLog(t *testing.T) {
	const id = "6f15e379-0541-4f44-a980-81066051dbe8"
	by := func(writer string, column parquet.Node, name string) []byte {
		var file bytes.Buffer
		w := parquet.NewWriter(&file, parquet.NewSchema("", parquet.Group{name: column}), parquet.CreatedBy(writer, "1", "1"))
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
		return file.Bytes()
	}
	plain, byDelta := by("parquet-mr", parquet.String(), "k"), by("delta-rs", parquet.String(), "k")
	numbered, withTime := by("parquet-mr", parquet.FieldID(parquet.String(), 1), "k"), by("parquet-mr", parquet.String(), "_hoodie_commit_time")
	for _, test := range []struct {
		key  string
		file []byte
		want string
	}{
		{"table/ab/0.parquet", byDelta, "is a Delta table"},
		{"table/p=a/part-00000-" + id + ".c000.snappy.parquet", plain, "<nil>"},
		{"table/data/p=a/00000-0-" + id + ".parquet", numbered, "is an Iceberg table"},
		{"table/data/00000-12-" + id + "-0-00001.parquet", numbered, "is an Iceberg table"},
		{"table/data/20250628_002223_00012_ab3de-" + id + ".parquet", numbered, "is an Iceberg table"},
		{"table/data/p=a/00000-0-" + id + ".parquet", plain, "<nil>"},
		{"table/data/p=a/part-00000-" + id + "-c000.parquet", numbered, "<nil>"},
		{"table/2025/" + id + "-0_2-13-37_20250628002223107.parquet", withTime, "is a Hudi table"},
		{"table/2025/copy.parquet", withTime, "<nil>"},
	} {
		for _, isBarred := range []bool{false, !strings.Contains(test.key, "=")} {
			inspect := func(source Source) error {
				return inspectBehind(t, func(string) bool { return isBarred }, test.key, test.file, source)
			}
			if err := inspect(Source{URL: "s3://bucket/" + path.Dir(test.key)}); !strings.Contains(fmt.Sprint(err), test.want) {
				t.Errorf("%s gives %v, and not %s", test.key, err, test.want)
			}
			if err := inspect(Source{List: []string{"s3://bucket/" + test.key}}); err != nil {
				t.Errorf("%s is refused in a list: %v", test.key, err)
			}
		}
	}
}

func TestALinkToAPartOfAFormatsTableIsRefusedIfItsFilesAreRead(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"delta/_delta_log/0.json", "delta/p=a/0.parquet", "plain/p=b/0.parquet", "view/p=c/0.parquet"} {
		if err := errors.Join(os.MkdirAll(path.Dir(dir+"/"+name), 0o755), os.WriteFile(dir+"/"+name, nil, 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(os.Symlink("../delta/p=a", dir+"/view/p=a"), os.Symlink("../plain/p=b", dir+"/view/p=b")); err != nil {
		t.Fatal(err)
	}
	for input, want := range map[string]string{"view": "is a Delta table", "view/p=*/*.parquet": "is a Delta table", "view/p=[bc]": "<nil>"} {
		if _, err := List(t.Context(), Source{URL: dir + "/" + input}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gives %v, and not %s", input, err, want)
		}
	}
}

func TestALogIsLookedForOnceForAllTheDirectoriesBelowIt(t *testing.T) {
	var searches atomic.Int32
	serveBucket(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("prefix") == "lake/metadata/" {
			searches.Add(1)
		}
		w.Write([]byte("<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"))
	})
	f := new(Finder)
	for _, dir := range []string{"p=1", "p=2", "p=3"} {
		if err := f.checkAbove(t.Context(), searchPath{root: "s3://bucket/lake/" + dir}); err != nil {
			t.Fatal(err)
		}
	}
	if n := searches.Load(); n != 1 {
		t.Errorf("lake/metadata was listed %d times", n)
	}
}
