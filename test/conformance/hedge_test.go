package conformance

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/store"
	"lockstep/test/s3proxy"
	"lockstep/test/s3server"
)

// A delay keeps the first request of an op from the server until another has been answered.
type delay struct {
	testStore
	proxy *s3proxy.Proxy
	op    string
}

// delayed gives proxy a delay. The other requests of op get fault.
func delayed(p testStore, proxy *s3proxy.Proxy, op string, fault s3proxy.Fault) delay {
	d, before := delay{p, proxy, op}, len(proxy.Records())
	var seen atomic.Int64
	proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		if r.Op != op {
			return s3proxy.None
		}
		if seen.Add(1) > 1 {
			return fault
		}
		eventually(func() bool { return slices.ContainsFunc(proxy.Records()[before:], d.matches) })
		time.Sleep(200 * time.Millisecond) // for the caller to go on, if it will
		return s3proxy.None
	})
	return d
}

func (d delay) matches(r s3proxy.Record) bool { return r.Op == d.op }

// awaitLoser returns when the server has answered a request of the op that a later one overtook.
func (d delay) awaitLoser() {
	d.Helper()
	overtaken := func() bool {
		records := slices.DeleteFunc(d.proxy.Records(), func(r s3proxy.Record) bool { return !d.matches(r) })
		return !slices.IsSortedFunc(records, func(a, b s3proxy.Record) int { return a.Start.Compare(b.Start) })
	}
	if !eventually(overtaken) {
		d.Fatalf("no %s was overtaken", d.op)
	}
}

func eventually(holds func() bool) bool {
	for range 3000 {
		if holds() {
			return true
		}
		time.Sleep(10 * time.Millisecond)
	}
	return false
}

func TestEveryKindOfRequestMayBeOvertaken(t *testing.T) {
	for op := range strings.FieldsSeq("put get head list begin part complete list-uploads abort delete-many delete") {
		t.Run(op, func(t *testing.T) {
			p, proxy := proxied(t)
			d, data, got := delayed(p, proxy, op, s3proxy.None), random(1<<20), make([]byte, 1<<20)
			p.expect(nil, p.Create(t.Context(), "entry", []byte("mine")))
			p.expect(nil, p.Publish(t.Context(), p.stage("file", data)))
			p.expect(nil, p.ReadAt(t.Context(), p.lists("f", "file")[0], got, 0))
			p.stage("unwanted", nil)
			p.expect(nil, store.DiscardUnder(t.Context(), p.Store, "unwanted"))
			p.expect(nil, p.Delete(t.Context(), "entry"))
			p.put("version")
			p.expect(nil, p.RemoveVersion(t.Context(), p.lists("v", "version")[0]))
			d.awaitLoser()
			p.lists("", "file")
			p.holds("file", data)
			if !bytes.Equal(got, data) {
				t.Error("the read returned other bytes")
			}
		})
	}
}

func TestACreateThatLosesToItsTwinSucceeds(t *testing.T) {
	p, proxy := proxied(t)
	proxy.SetRule(firstOfEach(s3proxy.StalledReply, "put"))
	p.expect(nil, p.Create(t.Context(), "entry", []byte("mine")))
	if !slices.ContainsFunc(proxy.Records(), func(r s3proxy.Record) bool { return r.Status == 412 }) {
		t.Error("no try was refused")
	}
	p.expect(store.ErrExists, p.Create(t.Context(), "entry", []byte("other")))
}

func TestALateWriteDoesNotUndoTheNext(t *testing.T) {
	p, proxy := proxied(t)
	d := delayed(p, proxy, "put", s3proxy.None)
	p.put("k", []byte("old"))
	p.put("k", []byte("new"))
	d.awaitLoser()
	p.holds("k", []byte("new"))
}

func TestALateDeleteDoesNotRemoveWhatIsPublishedAfterIt(t *testing.T) {
	p, proxy := proxied(t)
	p.put("k", []byte("old"))
	d := delayed(p, proxy, "delete-many", s3proxy.None)
	p.expect(nil, p.Delete(t.Context(), "k"))
	p.expect(nil, p.Publish(t.Context(), p.stage("k", []byte("new"))))
	d.awaitLoser()
	p.holds("k", []byte("new"))
}

func TestTheSecondUploadThatAHedgeBeginsIsAborted(t *testing.T) {
	p, proxy := proxied(t)
	d := delayed(p, proxy, "begin", s3proxy.None)
	p.expect(nil, p.Publish(t.Context(), p.stage("k", []byte("rows"))))
	d.awaitLoser()
	if !eventually(func() bool {
		list, err := p.client().ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: new(s3server.Bucket)})
		return err == nil && len(list.Uploads) == 0
	}) {
		t.Error("an upload is left")
	}
}

func TestAHedgeThatIsToldDoneWaitsForItsTwin(t *testing.T) {
	p, proxy := proxied(t)
	p.put("k", []byte("old"))
	delayed(p, proxy, "complete", s3proxy.FalseCompletion)
	data := random(33 << 20)
	p.put("k", data)
	p.holds("k", data)
}

// After a part whose reply was lost, a completion gets no hedge. It is cut off and sent again.
func TestASecondTryThatIsToldDoneWaitsForTheFirst(t *testing.T) {
	p, proxy := proxied(t)
	p.put("k", []byte("old"))
	var tries atomic.Int64
	loseAReply := firstOfEach(s3proxy.LostReply, "part")
	proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		if r.Op != "complete" {
			return loseAReply(r)
		}
		if tries.Add(1) > 1 {
			return s3proxy.FalseCompletion
		}
		eventually(func() bool { return tries.Load() > 2 })
		return s3proxy.None
	})
	data := random(33 << 20)
	p.put("k", data)
	p.holds("k", data)
}

// With some kinds of encryption, S3 gives a part a new ETag each time that it is sent.
func TestAPartWhoseETagALoserChangedIsPublished(t *testing.T) {
	p, staged, file := stagedOnDisk(t, []byte("rows"))
	p.expect(nil, syscall.Setxattr(file, "user.etag", []byte(`"0123456789abcdef0123456789abcdef"`), 0))
	p.expect(nil, p.Publish(t.Context(), staged))
	p.holds("file", []byte("rows"))
}

func TestAPartThatHasOtherBytesIsNotPublished(t *testing.T) {
	p, staged, _ := stagedOnDisk(t, []byte("rows"))
	id, _, _ := strings.Cut(staged.Handle, " ")
	_, err := p.client().UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: new(s3server.Bucket), Key: new("out/file"), UploadId: &id, PartNumber: new(int32(1)), Body: strings.NewReader("junk"),
	})
	p.expect(nil, err)
	p.refusesAsDamaged(staged)
}

func TestFlushSendsAThirdOfAPartAndNeverLessThanS3Takes(t *testing.T) {
	const mib = 1 << 20
	for limits, least := range map[store.Limits]int{{}: 16 * mib / 3, {LinkRate: 39e6 / 8}: 5 * mib} {
		p, proxy := proxied(t)
		p.shared.SetLimits(limits)
		upload := p.begin("k")
		for _, size := range []int{least - 1, 1} {
			_, err := upload.Write(random(size))
			p.expect(nil, err)
			upload.Flush()
		}
		var first s3proxy.Record
		eventually(func() bool {
			return slices.ContainsFunc(proxy.Records(), func(r s3proxy.Record) bool { first = r; return r.Op == "part" })
		})
		if first.Op != "part" || first.Sent != int64(least) {
			t.Errorf("with %+v the last request is a %s of %d bytes", limits, first.Op, first.Sent)
		}
		upload.Abort()
	}
}

func TestThePartSizeFollowsFromTheLinkAndFitsTheMemory(t *testing.T) {
	data := random(54 << 20)
	for limits, want := range map[store.Limits]int{
		{}:                   4,
		{LinkRate: 39e6 / 8}: 11,
		{LinkRate: 625e6 / 8, UploadMemory: 256 << 20}: 2,
		{LinkRate: 625e6 / 8, UploadMemory: 64 << 20}:  3,
	} {
		p, proxy := proxied(t)
		p.shared.SetLimits(limits)
		p.expect(nil, p.Publish(t.Context(), p.stage("k", data)))
		p.holds("k", data)
		parts := 0
		for _, r := range proxy.Records() {
			parts = max(parts, r.Part)
		}
		if parts != want {
			t.Errorf("with %+v the file has %d parts, not %d", limits, parts, want)
		}
	}
}
