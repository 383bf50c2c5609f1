package parquet

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	parquetgo "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/columnar/safethrift"
	"lockstep/internal/data/parquet/internal/rle"
)

// readDamaged reads a file in two ranges. It may succeed, or blame the file by name.
func readDamaged(t testing.TB, data []byte, do func(*columnar.Batch)) error {
	f, err := (&memoryStore{data: data}).open()
	if err == nil {
		rows := min(f.Rows, 100_000)
		err = errors.Join(eachBatch(f, 0, rows/2, ReadOptions{}, do), eachBatch(f, rows/2, rows, ReadOptions{Window: 1, Encoded: true}, do))
	}
	if _, corrupt := errors.AsType[*CorruptError](err); err != nil && (!corrupt || !strings.HasPrefix(err.Error(), "table.parquet")) {
		t.Fatal(err)
	}
	return err
}

func TestACutFileIsRefused(t *testing.T) {
	data := numbered(t, 50)
	for n := range data {
		if readDamaged(t, data[:n], func(*columnar.Batch) {}) == nil {
			t.Fatalf("%d of %d bytes were accepted", n, len(data))
		}
	}
}

func TestAFlippedBitInOurPagesNeverChangesARow(t *testing.T) {
	r := ct.Seeded(t)
	s := columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8, Nullable: true}, columnar.Spec{Name: "s", Kind: columnar.String, Nullable: true})
	b := ct.RandomBatch(r, s, 60)
	data, want := write(t, s, WriteOptions{}, b), ct.Spell(b)
	for _, c := range chunksOf(open(t, data).Groups[0]) {
		in := pageStream{view: data[c.from:c.to]}
		for !in.ended() {
			h, _, err := in.header()
			ct.Check(t, err)
			body, err := in.take(int(h.CompressedPageSize))
			ct.Check(t, err)
			for range 20 {
				at, bit := r.IntN(len(body)), byte(1)<<r.IntN(8)
				body[at] ^= bit
				if readDamaged(t, data, func(*columnar.Batch) {}) == nil {
					t.Fatal("the damage went unnoticed")
				}
				body[at] ^= bit
			}
		}
	}
	ct.SameRows(t, readRows(t, open(t, data), 0, 60, ReadOptions{}), want)
}

// withoutChecksums lets damage through to the decoders.
func withoutChecksums(t testing.TB, data []byte) []byte {
	for _, g := range open(t, data).Groups {
		for _, c := range chunksOf(g) {
			for in := (pageStream{view: data[c.from:c.to]}); !in.ended(); {
				header := in.view
				h, _, err := in.header()
				ct.Check(t, err)
				_, err = in.take(int(h.CompressedPageSize))
				ct.Check(t, err)
				// The checksum is the fourth field. Keep its length, and make it zero.
				for field := range 4 {
					for header = header[1:]; ; header = header[1:] {
						more := header[0] & 0x80
						if field == 3 {
							header[0] = more
						}
						if more == 0 {
							header = header[1:]
							break
						}
					}
				}
			}
		}
	}
	return data
}

func samples(t testing.TB) (files [][]byte) {
	r := rand.New(rand.NewPCG(1, 1))
	for i, codec := range libraryCodecs {
		files = append(files, libraryFile(t, r, 40, parquetgo.Compression(codec), parquetgo.DataPageVersion(1+i%2)))
	}
	files = append(files, libraryFile(t, r, 70, parquetgo.DataPageVersion(2), parquetgo.PageBufferSize(200)))
	for range 3 {
		s := ct.RandomSchema(t, r)
		files = append(files, write(t, s, WriteOptions{Codec: Uncompressed}, ct.RandomBatch(r, s, 50)))
	}
	for _, data := range files {
		ct.Check(t, readDamaged(t, withoutChecksums(t, data), func(*columnar.Batch) {}))
	}
	return files
}

func TestDamageNeverPanicsOrAllocatesMuch(t *testing.T) {
	r := ct.Seeded(t)
	for _, data := range samples(t) {
		for range 100 {
			damaged := bytes.Clone(data)
			for range 1 + r.IntN(3) {
				copy(damaged[r.IntN(len(data)):], [][]byte{{byte(r.Int())}, {0}, {0xfe, 0xff, 0xff, 0xff, 0x07}}[r.IntN(3)])
			}
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_ = readDamaged(t, damaged, func(b *columnar.Batch) { ct.Spell(b) })
			runtime.ReadMemStats(&after)
			if after.TotalAlloc-before.TotalAlloc > 128<<20 {
				t.Fatalf("%d bytes allocated for a file of %d", after.TotalAlloc-before.TotalAlloc, len(data))
			}
		}
	}
}

func FuzzFile(f *testing.F) {
	for _, data := range samples(f) {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = readDamaged(t, data, func(b *columnar.Batch) { b.Frame(nil, 0, b.Rows()) })
	})
}

// Columns that slip against each other would give wrong rows, which is worse than none.
func TestAMiscountedPageIsNoticed(t *testing.T) {
	data := numbered(t, 500_000)
	c := open(t, data).Groups[0].chunk(0)
	in := pageStream{view: data[c.from:c.to]}
	for page := range 3 {
		at := in.view
		h, n, err := in.header()
		ct.Check(t, err)
		_, err = in.take(int(h.CompressedPageSize))
		ct.Check(t, err)
		if page == 2 {
			h.DataPageHeader.V.NumValues--
			copy(at[:n], safethrift.Append(nil, &h))
		}
	}
	for _, to := range []int64{150_000, 500_000} {
		if eachBatch(open(t, data), 0, to, ReadOptions{}, func(*columnar.Batch) {}) == nil {
			t.Errorf("rows 0 to %d were read", to)
		}
	}
}

func TestOldBitPackedLevels(t *testing.T) {
	var d rle.Decoder
	d.Reset(levelsV1(&mem.Cursor{Rest: []byte{0b000_001_01, 0b0_011_100_1, 0b01_110_111}}, format.BitPacked, 7, 8), 3)
	got := make([]byte, 8)
	ct.Check(t, rle.Read(&d, got))
	if !bytes.Equal(got, []byte{0, 1, 2, 3, 4, 5, 6, 7}) {
		t.Error(got)
	}
}
