package conformance

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/store"
	"lockstep/test/s3proxy"
	"lockstep/test/s3server"
)

// proxied starts a server, and points the AWS settings at a proxy for it.
func proxied(t *testing.T) (testStore, *s3proxy.Proxy) {
	proxy, err := s3proxy.Start(s3server.ForTest(t).Endpoint, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(proxy.Close)
	s3server.Setenv(t, proxy.Endpoint)
	return open(t, "s3://"+s3server.Bucket+"/out"), proxy
}

// firstOfEach gives fault to the first request of each of ops.
func firstOfEach(fault s3proxy.Fault, ops string) s3proxy.Rule {
	var seen sync.Map
	return func(r s3proxy.Record) s3proxy.Fault {
		if _, again := seen.LoadOrStore(r.Op, true); again || !strings.Contains(ops, r.Op) {
			return s3proxy.None
		}
		return fault
	}
}

func every(op string, fault s3proxy.Fault) s3proxy.Rule {
	return func(r s3proxy.Record) s3proxy.Fault {
		if r.Op != op {
			return s3proxy.None
		}
		return fault
	}
}

func TestALostReplyToEveryKindOfWriteIsHarmless(t *testing.T) {
	p, proxy := proxied(t)
	proxy.SetRule(firstOfEach(s3proxy.LostReply, "put begin part complete abort delete-many"))
	p.expect(nil, p.Create(t.Context(), "entry", []byte("mine")))
	p.expect(nil, p.Publish(t.Context(), p.stage("file", []byte("rows"))))
	p.expect(nil, store.DiscardUnder(t.Context(), p.Store, ""))
	p.expect(nil, p.Delete(t.Context(), "entry"))
	p.lists("", "file")
	p.holds("file", []byte("rows"))
}

func TestStalledRequestsAreSentAgainAndReadsResume(t *testing.T) {
	p, proxy := proxied(t)
	data, got := random(1<<20), make([]byte, 1<<20)
	before := p.shared.Requests()
	proxy.SetRule(firstOfEach(s3proxy.Stall, "put"))
	p.put("k", data)
	proxy.SetRule(firstOfEach(s3proxy.StalledReply, "get"))
	p.expect(nil, p.ReadAt(t.Context(), store.Object{Key: "k"}, got, 0))
	if !bytes.Equal(got, data) {
		t.Error("the read returned other bytes")
	}
	records, after := proxy.Records(), p.shared.Requests()
	if last := records[len(records)-1]; last.Range != fmt.Sprintf("bytes=%d-%d", 1<<19, 1<<20-1) {
		t.Errorf("the second try read %s, not the second half", last.Range)
	}
	// Each of the two calls has one first try, which its hedge may have ended before it arrived.
	if firsts := slices.DeleteFunc(records, func(r s3proxy.Record) bool { return !strings.HasSuffix(r.Key, "/k") || r.IsRepeat() }); len(firsts) > 2 {
		t.Errorf("the server was told that these are first tries: %+v", firsts)
	}
	if after.Retries-before.Retries < 2 || after.BytesRead-before.BytesRead != 1<<20 {
		t.Errorf("the counts went from %+v to %+v", before, after)
	}
}

func TestAStoreWithoutCreateOnceIsRefused(t *testing.T) {
	p, proxy := proxied(t)
	proxy.SetRule(func(s3proxy.Record) s3proxy.Fault { return s3proxy.IgnoreIfNoneMatch })
	for range 2 {
		p.expect(store.ErrNoCreateOnce, store.CheckCreateOnce(t.Context(), p.Store, "probe"))
	}
}

// S3 says so to the end of an upload whose key has held an object since it began.
func TestAConflictEndsAnUploadButNotACreate(t *testing.T) {
	p, proxy := proxied(t)
	proxy.SetRule(firstOfEach(s3proxy.Conflict, "put"))
	p.expect(nil, p.Create(t.Context(), "entry", []byte("mine")))
	staged := p.stage("file", []byte("rows"))
	proxy.SetRule(every("complete", s3proxy.Conflict))
	p.expect(store.ErrNotFound, p.Publish(t.Context(), staged))
}

func TestPartsThatMayNotBeListedAreNotTakenForDamaged(t *testing.T) {
	p, proxy := proxied(t)
	staged := p.stage("file", []byte("rows"))
	fields := strings.Fields(staged.Handle)
	staged.Handle = strings.Replace(staged.Handle, fields[2], strings.Repeat("0", len(fields[2])), 1) // an earlier ETag
	proxy.SetRule(every("list-parts", s3proxy.Forbidden))
	p.expect(fs.ErrPermission, p.Publish(t.Context(), staged))
	proxy.SetRule(nil)
	p.expect(nil, p.Publish(t.Context(), staged))
}

func TestAMissingBucketIsNamed(t *testing.T) {
	proxied(t)
	_, err := open(t, "s3://absent/in").List(t.Context(), "")
	if err == nil || err.Error() != "s3://absent/in: the bucket does not exist" {
		t.Fatalf("got %v", err)
	}
}

func TestADamagedFileIsNotPublished(t *testing.T) {
	p := open(t, t.TempDir())
	staged := p.stage("file.parquet", []byte("right"))
	p.expect(nil, filepath.WalkDir(p.url, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.WriteFile(name, []byte("wrong"), 0o666)
	}))
	p.expect(store.ErrDamaged, p.CheckStaged(t.Context(), staged))
	if err := p.Publish(t.Context(), staged); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Fatalf("got %v", err)
	}
	p.lists("")
}

func TestAStoreThatHasLearnedCreateOnceIsAccepted(t *testing.T) {
	p, proxy := proxied(t)
	proxy.SetRule(func(s3proxy.Record) s3proxy.Fault { return s3proxy.IgnoreIfNoneMatch })
	p.expect(store.ErrNoCreateOnce, store.CheckCreateOnce(t.Context(), p.Store, "probe"))
	proxy.SetRule(nil)
	p.expect(nil, store.CheckCreateOnce(t.Context(), p.Store, "probe"))
}

// Each key has three uploads, so a page of 1,000 ends in the middle of a key's.
func TestUploadsAreListedBeyondTheFirstPage(t *testing.T) {
	const keys, each = 340, 3
	s3server.Setenv(t, s3server.ForTest(t).Endpoint)
	p := open(t, "s3://"+s3server.Bucket+"/out")
	other, want := p.client(), map[string]bool{}
	for i := range keys * each {
		begun, err := other.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(s3server.Bucket), Key: new(fmt.Sprint("out/", i%keys))})
		p.expect(nil, err)
		want[*begun.UploadId] = true
	}
	listed, err := p.ListStaged(t.Context(), "")
	p.expect(nil, err)
	for _, u := range listed {
		delete(want, u.ID())
	}
	// MinIO lists an upload only under its exact key.
	if s3server.Kind() != s3server.MinIO && (len(listed) != keys*each || len(want) > 0) {
		t.Errorf("%d of %d uploads are listed, and %d are missing", len(listed), keys*each, len(want))
	}
}
