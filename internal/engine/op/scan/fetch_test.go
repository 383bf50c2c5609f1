package scan

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/op/scan/scantest"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
	"lockstep/store"
)

const fileRows = 50_000

// A bucket has a table of equal files, each of which is one input.
type bucket struct {
	t      *testing.T
	client *store.Client
	table  *Table
	inputs []*Input
	values []int64 // of each file
	size   int64

	mu    sync.Mutex
	asked []int // the file of each request
	// arrived gets each file once it is asked for. It is served when its gate is closed.
	arrived chan int
	gates   []chan struct{}
}

func newBucket(t *testing.T, files int) *bucket {
	schema := columnar.Flat(columnar.Spec{Name: "value", Kind: columnar.Int, Width: 8})
	b := &bucket{t: t, client: store.NewClient(store.Limits{}), table: &Table{Opener: table.NewOpener(schema, []int{0})}, arrived: make(chan int, files)}
	batch := columnar.NewBatch(schema)
	for range fileRows {
		columnar.AppendValue(&batch.Columns[0], rand.Int64())
	}
	var file bytes.Buffer
	w, err := parquet.NewWriter(&file, schema, parquet.WriteOptions{})
	if err != nil || errors.Join(w.Write(batch), w.Close()) != nil {
		t.Fatal("the file could not be made")
	}
	b.values, b.size = columnar.Values[int64](&batch.Columns[0]), int64(file.Len())
	dir, pieces := t.TempDir(), make([]Piece, files)
	for i := range pieces {
		path, base := filepath.Join(dir, strconv.Itoa(i)), int64(i*fileRows)
		if err := os.WriteFile(path, file.Bytes(), 0o600); err != nil {
			t.Fatal(err)
		}
		pieces[i] = Piece{File: listing.File{URL: scantest.Bucket + path, Size: b.size}, Span: split.Span{From: base, To: base + fileRows}, Base: base, Bytes: b.size}
		b.gates = append(b.gates, make(chan struct{}))
	}
	b.inputs = b.table.Inputs(pieces)
	scantest.Serve(t, b.hold)
	return b
}

func (b *bucket) hold(path string, r *http.Request) {
	file, _ := strconv.Atoi(filepath.Base(path))
	b.mu.Lock()
	if !slices.Contains(b.asked, file) {
		b.arrived <- file
	}
	b.asked = append(b.asked, file)
	b.mu.Unlock()
	select {
	case <-b.gates[file]:
	case <-r.Context().Done():
	}
}

func (b *bucket) open() {
	for _, gate := range b.gates {
		close(gate)
	}
}

// fetch starts f on all inputs. It is stopped when the test ends.
func (b *bucket) fetch(f Fetcher) {
	f.Add(store.WithClient(b.t.Context(), b.client), b.inputs)
	b.t.Cleanup(f.Start())
}

// expect requires that just these files are asked for next, in any order.
func (b *bucket) expect(files ...int) {
	b.t.Helper()
	var got []int
	for range files {
		got = append(got, <-b.arrived)
	}
	select {
	case file := <-b.arrived:
		got = append(got, file)
	case <-time.After(20 * time.Millisecond):
	}
	if slices.Sort(got); !slices.Equal(got, files) {
		b.t.Fatalf("the files %v were asked for, not %v", got, files)
	}
}

// scan requires that some inputs have the right rows.
func (b *bucket) scan(release bool, inputs ...*Input) error {
	sc := Start(b.t.Context(), inputs, Options{Ahead: 1, Release: release})
	defer sc.Close()
	batch := columnar.NewBatch(b.table.Schema)
	read, err := sc.EachBatch(b.t.Context(), batch, func(first int64) error {
		if !slices.Equal(columnar.Values[int64](&batch.Columns[0]), b.values[first%fileRows:][:batch.Rows()]) {
			return fmt.Errorf("the rows from %d on are wrong", first)
		}
		return nil
	})
	if err == nil && !slices.Equal(read, []split.Span{{From: inputs[0].From, To: inputs[len(inputs)-1].To}}) {
		return fmt.Errorf("the rows %v were read", read)
	}
	return err
}

func (b *bucket) mustScan(release bool, inputs ...*Input) {
	b.t.Helper()
	if err := b.scan(release, inputs...); err != nil {
		b.t.Fatal(err)
	}
}

func TestAFileIsOneRequestWithItsFooterHoweverOftenItIsScanned(t *testing.T) {
	b := newBucket(t, 3)
	b.open()
	b.fetch(Fetcher{Room: 3 * b.size})
	b.mustScan(false, b.inputs...)
	b.mustScan(true, b.inputs...)
	if n := b.client.Requests(); n.Reads-n.Retries != 3 { // On a busy machine a request may be hedged.
		t.Errorf("3 files took %+v", n)
	}
}

func TestAScanOfAFreedInputIsCancelled(t *testing.T) {
	b := newBucket(t, 1)
	b.open()
	b.fetch(Fetcher{Room: b.size})
	b.mustScan(true, b.inputs...)
	if err := b.scan(true, b.inputs...); !errors.Is(err, context.Canceled) {
		t.Errorf("it ends with %v", err)
	}
}

func TestWhatAPieceLacksIsReadFromTheStore(t *testing.T) {
	b := newBucket(t, 2)
	b.open()
	b.inputs[0].Bytes, b.inputs[1].Offset, b.inputs[1].Bytes = b.size/2, b.size/2, b.size-b.size/2
	b.fetch(Fetcher{Room: 2 * b.size})
	b.mustScan(true, b.inputs...)
}

func TestABusyLinkGetsOneRequestAtATimeInOrder(t *testing.T) {
	b := newBucket(t, 3)
	b.fetch(Fetcher{Room: 3 * b.size, LinkRate: 100})
	for file, gate := range b.gates {
		b.expect(file)
		close(gate)
	}
	b.mustScan(true, b.inputs...)
}

func TestALinkThatIsNotKnownOrNotBusyGetsAllRequestsAtOnce(t *testing.T) {
	for name, f := range map[string]Fetcher{
		"not known":              {},
		"fast":                   {LinkRate: 1 << 40},
		"within its burst":       {LinkRate: 100, LinkBurst: 1 << 30},
		"waiting for slow reads": {LinkRate: 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBucket(t, 2)
			f.Room = 2 * b.size
			b.fetch(f)
			b.expect(0, 1)
		})
	}
}

func TestReadingAheadGivesWayToAFillWhoseInputIsOverdue(t *testing.T) {
	b, nearlyIn, in := newBucket(t, 6), make(chan struct{}), make(chan struct{})
	ctx, f := store.WithClient(t.Context(), b.client), Fetcher{Room: 6 * b.size, LinkRate: 4 * b.size}
	f.Add(ctx, b.inputs[:1])
	f.GiveWay(Fill{NearlyIn: nearlyIn, In: in, First: b.size})
	f.Add(ctx, b.inputs[1:])
	t.Cleanup(f.Start())
	end := sync.OnceFunc(func() { close(in) })
	defer end()
	b.expect(0)
	time.Sleep(time.Second) // It is due in half of that.
	b.expect()
	close(b.gates[0])
	b.expect(1)
	close(b.gates[1])
	b.expect()
	close(nearlyIn)
	b.expect(2)
	end()
	<-b.arrived // beside the last one, which is overdue
}

func TestAfterAFillWithASlowInputTwoRequestsGoTogetherUntilTheyKeepItsPace(t *testing.T) {
	const files = 16
	b, in := newBucket(t, files), make(chan struct{})
	ctx, f := store.WithClient(t.Context(), b.client), Fetcher{Room: files * b.size, LinkRate: 4 * b.size}
	f.Add(ctx, b.inputs[:1])
	f.GiveWay(Fill{NearlyIn: make(chan struct{}), In: in})
	f.Add(ctx, b.inputs[1:])
	began := time.Now()
	t.Cleanup(f.Start())
	end := sync.OnceFunc(func() { close(in) })
	defer end()
	b.expect(0)
	time.Sleep(1600 * time.Millisecond) // Each is due in half a second.
	close(b.gates[0])
	b.mustScan(false, b.inputs[0])
	end()
	b.expect(1, 2)
	time.Sleep(time.Since(began) * 3 / 2)
	b.expect()
	close(b.gates[1])
	b.expect(3) // That one was slower still, as on a slow link.
	for _, gate := range b.gates[3 : files-2] {
		close(gate)
	}
	for range files - 4 { // These are not, so the last two are asked for while 2 is still under way.
		select {
		case <-b.arrived:
		case <-time.After(time.Minute):
			t.Fatal("no third request was added, although the link has room")
		}
	}
}

func TestNoMoreIsFetchedThanThereIsRoomFor(t *testing.T) {
	b := newBucket(t, 4)
	b.open()
	b.fetch(Fetcher{Room: 2 * b.size})
	b.expect(0, 1)
	b.mustScan(false, b.inputs[0])
	b.expect()
	Release(b.inputs[0])
	b.expect(2)
	b.mustScan(true, b.inputs[1:]...)
}

func TestCancelledInputsAreNotFetchedAndHoldNobodyUp(t *testing.T) {
	b := newBucket(t, 3)
	ctx, cancel := context.WithCancel(t.Context())
	f := Fetcher{Room: b.size}
	f.Add(ctx, b.inputs[:2])
	f.Add(t.Context(), b.inputs[2:])
	t.Cleanup(f.Start())
	b.expect(0)
	cancel()
	if err := b.scan(true, b.inputs[1]); !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled input gave %v", err)
	}
	select {
	case file := <-b.arrived:
		close(b.gates[file])
	case <-time.After(10 * time.Second):
		t.Fatal("the request that was cancelled has kept its room")
	}
	b.mustScan(true, b.inputs[2])
}

func TestAFileThatIsGoneIsNamed(t *testing.T) {
	b := newBucket(t, 1)
	b.open()
	b.inputs[0].URL += "-gone"
	b.fetch(Fetcher{Room: b.size})
	if err := b.scan(true, b.inputs...); !strings.Contains(fmt.Sprint(err), "0-gone was changed or removed") {
		t.Errorf("got %v", err)
	}
}

func TestAnErrorThatWrapsEOFDoesNotEndASegment(t *testing.T) {
	b := newBucket(t, 1)
	b.open()
	b.fetch(Fetcher{Room: b.size})
	ctx, hangUp := context.WithCancelCause(t.Context())
	defer hangUp(nil)
	sc := Start(ctx, b.inputs, Options{Ahead: 1, ReadOptions: parquet.ReadOptions{BatchRows: 100}})
	defer sc.Close()
	read, err := sc.EachBatch(ctx, columnar.NewBatch(b.table.Schema), func(int64) error {
		hangUp(fmt.Errorf("the store hung up: %w", io.EOF))
		return nil
	})
	if err == nil {
		t.Errorf("the scan of %d rows ended well after %v", fileRows, read)
	}
}

func TestNeighboursInAFileShareARequestAsFarAsThereIsRoom(t *testing.T) {
	for room, ranges := range map[int64]int{3: 1, 2: 2, 1: 3} {
		b := newBucket(t, 1)
		b.open()
		var asked sync.Map
		scantest.Serve(t, func(_ string, r *http.Request) { asked.Store(r.Header.Get("Range"), true) })
		const bytes = 1000 // The rest is read as it is needed.
		pieces := slices.Repeat([]Piece{b.inputs[0].Piece}, 3)
		for i := range int64(3) {
			pieces[i].Span, pieces[i].Offset, pieces[i].Bytes = split.Span{From: i * fileRows / 3, To: (i + 1) * fileRows / 3}, i*bytes, bytes
		}
		b.inputs = b.table.Inputs(pieces)
		b.fetch(Fetcher{Room: room * bytes})
		b.mustScan(true, b.inputs...)
		got := 0
		for span := range asked.Range {
			if from, _, _ := strings.Cut(span.(string), "-"); slices.Contains([]string{"bytes=0", "bytes=1000", "bytes=2000"}, from) {
				got++
			}
		}
		if got != ranges {
			t.Errorf("with room for %d of 3 pieces, they took %d requests", room, got)
		}
	}
}

func TestAFooterTakesItsOwnRequestOnlyIfAScanWaitsForIt(t *testing.T) {
	for _, waits := range []bool{false, true} {
		b := newBucket(t, 1)
		var answered atomic.Bool
		footerAsked, askFooter := context.WithCancel(t.Context())
		scantest.Serve(t, func(_ string, r *http.Request) {
			switch from, _, _ := strings.Cut(r.Header.Get("Range"), "-"); {
			case from != "bytes=0" && from != "bytes=4":
				askFooter()
			case waits && from == "bytes=0": // The answer breaks off after the first input.
				if time.Sleep(20 * time.Millisecond); footerAsked.Err() != nil && !answered.Load() {
					t.Error("the footer was asked for before any rows had come")
				}
				answered.Store(true)
				r.Header.Set("Range", "bytes=0-3")
			case waits:
				<-footerAsked.Done()
			}
		})
		pieces, edge := slices.Repeat([]Piece{b.inputs[0].Piece}, 2), int64(4) // The second has all the pages.
		pieces[0].Span, pieces[0].Bytes = split.Span{To: 1}, edge
		pieces[1].From, pieces[1].Offset, pieces[1].Bytes = 1, edge, b.size-edge
		b.inputs = b.table.Inputs(pieces)
		b.fetch(Fetcher{Room: b.size})
		if !waits {
			<-b.inputs[1].ready
		}
		if b.mustScan(true, b.inputs[1]); (footerAsked.Err() != nil) != waits {
			t.Error("the footer was asked for, though it came with the rows in time")
		}
		askFooter()
	}
}

func TestABurstGetsOnlyAFewLargeRequestsAtOnce(t *testing.T) {
	f := Fetcher{LinkRate: 78e6, LinkBurst: 300 << 20}
	for ; !f.isBusy(); f.requests++ {
		f.pending, f.asked = f.pending+45e6, f.asked+45e6
	}
	if f.requests != 3 {
		t.Errorf("it gets %d", f.requests)
	}
}

func TestANodesOwnCopyOfAFileIsNotSaidToHaveChanged(t *testing.T) {
	listed, copied := t.TempDir()+"/file", t.TempDir()+"/file"
	for _, name := range []string{listed, copied} {
		os.WriteFile(name, []byte("rows"), 0o600)
		os.Chtimes(name, time.Time{}, time.Unix(1, 0))
	}
	here, _ := store.Open(t.Context(), listed)
	there, _ := store.Open(t.Context(), copied)
	o, _ := store.Stat(t.Context(), here, "")
	if err := markFatal(t.Context(), there.ReadAt(t.Context(), *o, make([]byte, 4), 0), listed); !strings.Contains(fmt.Sprint(err), "share one file system") {
		t.Errorf("got %v", err)
	}
}

func TestOnlyTheFirstRunOfAFastLinkTakesSeveralConnections(t *testing.T) {
	const lambda = 625e6 / 8
	for name, c := range map[string]struct {
		Fetcher
		bytes int64
		want  int
	}{
		"a burst":         {Fetcher{LinkRate: lambda, LinkBurst: 300e6}, 45e6, 3},
		"a fast link":     {Fetcher{LinkRate: 5 * lambda}, 45e6, 3},
		"a flat link":     {Fetcher{LinkRate: lambda}, 45e6, 1},
		"an unknown link": {Fetcher{}, 45e6, 1},
		"a small run":     {Fetcher{LinkRate: 5 * lambda}, 20e6, 1},
		"a later run":     {Fetcher{LinkRate: 5 * lambda, asked: 1}, 45e6, 1},
	} {
		if got := c.connections([]*Input{{Piece: Piece{Offset: 4, Bytes: c.bytes}}}); got != c.want {
			t.Errorf("%s has %d connections", name, got)
		}
	}
}

func TestADownloadThatIsCutOffGoesOnWhereItEnded(t *testing.T) {
	const came = 1000
	b := newBucket(t, 1)
	piece := b.inputs[0].Piece
	piece.Version = "1"
	morsel := plan.Morsel{Span: piece.Span, Pieces: []Piece{piece}}
	round, end := context.WithCancel(store.WithClient(t.Context(), b.client))
	scantest.Serve(t, func(_ string, r *http.Request) {
		if strings.HasPrefix(r.Header.Get("Range"), "bytes=0-") {
			r.Header.Set("Range", fmt.Sprint("bytes=0-", came-1)) // The answer breaks off.
		} else {
			end()
			<-r.Context().Done()
		}
	})
	source, first := Source{Table: b.table}, Fetcher{Room: b.size}
	source.Add(round, &first, morsel)
	first.Start()()

	b.client = store.NewClient(store.Limits{})
	scantest.Serve(t, func(_ string, r *http.Request) {
		if strings.HasPrefix(r.Header.Get("Range"), "bytes=0-") {
			t.Error("the first bytes were asked for again")
		}
	})
	b.table = &Table{Opener: table.NewOpener(b.table.Schema, []int{0})}
	b.inputs = b.table.Inputs(morsel.Pieces)
	b.fetch(Fetcher{Room: b.size, Had: source.Fetched(morsel.Span)})
	b.mustScan(true, b.inputs...)
}
