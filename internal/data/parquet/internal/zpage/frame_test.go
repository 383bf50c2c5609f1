package zpage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"lockstep/internal/data/columnar"
)

// A page is drawn bytes, and the calls that compress them.
type page struct {
	levels, plain []byte
	add           func(*Frame)
}

func (p page) whole() []byte { return append(bytes.Clone(p.levels), p.plain...) }

func (p page) compress(c *Column) []byte {
	f := Begin(nil, c, p.levels, len(p.levels)+len(p.plain))
	p.add(f)
	return f.End()
}

// scale returns a number below limit, and is as likely to be small as large.
func scale(r *rand.Rand, limit int) int {
	n := 1 << r.IntN(24)
	for n > 2*limit {
		n = 1 << r.IntN(24)
	}
	return r.IntN(min(n, limit))
}

// alphabet returns a source of bytes, from one letter to all and from even to very skewed. A rare letter may come late.
func alphabet(r *rand.Rand) func(n int) []byte {
	letters, skew, first, rare := 1+scale(r, 256), r.IntN(4), byte(r.Uint32()), r.IntN(3) == 0
	return func(n int) []byte {
		b := make([]byte, n)
		for i := range b {
			letter := r.IntN(letters)
			for range skew {
				letter = r.IntN(letter + 1)
			}
			if b[i] = first + byte(letter); rare && r.IntN(50_000) == 0 {
				b[i] = byte(r.Uint32())
			}
		}
		return b
	}
}

// drawEntries returns values of some width, or strings that often begin alike.
func drawEntries(r *rand.Rand, width, longest int) *columnar.Column {
	c, draw := &columnar.Column{Leaf: &columnar.Leaf{Width: width}}, alphabet(r)
	prefixes, length := [][]byte{nil, draw(scale(r, 50)), draw(scale(r, 50))}, 1+scale(r, longest-50)
	if width == 0 {
		c.Offsets = []int{0}
	}
	for n := 1 + scale(r, 100_000); n > 0 && len(c.Data) < 1<<20; n-- {
		if c.Data = append(c.Data, draw(width)...); width == 0 {
			c.Data = append(append(c.Data, prefixes[r.IntN(3)]...), draw(scale(r, length))...)
			c.Offsets = append(c.Offsets, len(c.Data))
		}
	}
	c.Data = c.Data[:len(c.Data):len(c.Data)]
	return c
}

func drawPage(r *rand.Rand) page {
	width, repeats, longest := []int{0, 0, 0, 4, 8, 8, 12, 300}[r.IntN(8)], r.IntN(2) == 0, 4*LongestValue
	if repeats {
		longest = LongestValue - lengthBytes
	}
	p, entries, run := page{levels: alphabet(r)(scale(r, 100_000))}, drawEntries(r, width, longest), 1+r.IntN(2)*scale(r, 50_000)
	var indexes []int32
	for size, index := scale(r, LargestPage-len(p.levels)-8*LongestValue), 0; len(p.plain) < size; {
		if r.IntN(run) == 0 {
			index = scale(r, entries.Slots())
		}
		if width == 0 {
			p.plain = binary.LittleEndian.AppendUint32(p.plain, uint32(len(entries.Bytes(index))))
		}
		p.plain, indexes = append(p.plain, entries.Bytes(index)...), append(indexes, int32(index))
	}
	p.add = func(f *Frame) { f.Plain(p.plain[:len(p.plain):len(p.plain)], width) }
	if repeats {
		p.add = func(f *Frame) { f.Repeats(indexes, entries) }
	}
	return p
}

// drawColumn returns pages that go through one Column, so that each meets the tables of unlike bytes.
func drawColumn(seed uint64) []page {
	r := rand.New(rand.NewPCG(seed, 0))
	return []page{drawPage(r), drawPage(r), drawPage(r)}
}

func compressAll(pages []page) (frames [][]byte) {
	var c Column
	for _, p := range pages {
		frames = append(frames, p.compress(&c))
	}
	return frames
}

var library, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(LargestPage))

func checkWithLibrary(t *testing.T, pages []page) {
	for i, frame := range compressAll(pages) {
		if got, err := library.DecodeAll(frame, nil); err != nil || !bytes.Equal(got, pages[i].whole()) {
			t.Fatalf("page %d of %d bytes came back as %d others: %v", i, len(pages[i].whole()), len(got), err)
		}
	}
}

const seeds = 40

func FuzzDrawnPages(f *testing.F) {
	for seed := range uint64(seeds) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) { checkWithLibrary(t, drawColumn(seed)) })
}

// FuzzAnyBytes lets the fuzzer choose each byte, which it cannot through a seed.
func FuzzAnyBytes(f *testing.F) {
	f.Add([]byte("chr1,chr1,chr10,,chr1"), uint8(40))
	f.Fuzz(func(t *testing.T, data []byte, times uint8) {
		data = bytes.Repeat(data[:min(len(data), 4096)], int(times)+1)
		var plain []byte
		for value := range bytes.SplitSeq(data, []byte(",")) {
			plain = append(binary.LittleEndian.AppendUint32(plain, uint32(len(value))), value...)
		}
		whole := data[:len(data)&^7]
		checkWithLibrary(t, []page{
			{data, plain, func(f *Frame) { f.Plain(plain, 0) }},
			{nil, whole, func(f *Frame) { f.Plain(whole, 4) }},
			{nil, whole, func(f *Frame) { f.Plain(whole, 8) }},
		})
	})
}

// Most readers of Parquet use the reference decoder. FuzzReference is for make fuzz, and test/endtoend has DuckDB read whole outputs.
func FuzzReference(f *testing.F) {
	f.Fuzz(func(t *testing.T, seed uint64) {
		pages := drawColumn(seed)
		reference := exec.Command("zstd", "-d", "--memory=8MiB")
		reference.Stdin = bytes.NewReader(bytes.Join(compressAll(pages), nil))
		got, err := reference.Output()
		if err != nil || !bytes.Equal(got, bytes.Join([][]byte{pages[0].whole(), pages[1].whole(), pages[2].whole()}, nil)) {
			t.Fatalf("the command zstd gave %d other bytes: %v", len(got), err)
		}
	})
}

// Matches of 4 bytes at far offsets cost more than they save.
func TestABlockOfCostlyMatchesStaysWithinTheFormatsLimit(t *testing.T) {
	r, entries := rand.New(rand.NewPCG(1, 1)), &columnar.Column{Leaf: &columnar.Leaf{Width: 4}}
	var p page
	var indexes []int32
	for index := range int32(LargestPage / 8) {
		entries.Data, indexes = binary.LittleEndian.AppendUint32(entries.Data, r.Uint32()), append(indexes, index)
	}
	for _, index := range r.Perm(len(indexes)) {
		indexes = append(indexes, int32(index))
	}
	for _, index := range indexes {
		p.plain = append(p.plain, entries.Bytes(int(index))...)
	}
	p.add = func(f *Frame) { f.Repeats(indexes, entries) }
	checkWithLibrary(t, []page{p})
}

func TestKnownMatchesMakeAPageSmall(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var names, hashes, runs []byte
	const values = 10_000
	for i := range values {
		name := fmt.Sprintf("missense_variant:%06d", r.IntN(1_000_000))
		names = append(binary.LittleEndian.AppendUint32(names, uint32(len(name))), name...)
		hashes = fmt.Appendf(binary.LittleEndian.AppendUint32(hashes, 16), "%016x", r.Uint64())
		runs = binary.LittleEndian.AppendUint64(runs, uint64(i/100)*0x9e3779b97f4a7c15)
	}
	for name, c := range map[string]struct {
		plain       []byte
		width       int
		bytesAValue float64
	}{"strings with one beginning": {names, 0, 4}, "strings of one length": {hashes, 0, 8.4}, "runs of numbers": {runs, 8, 0.15}} {
		frame := page{nil, c.plain, func(f *Frame) { f.Plain(c.plain, c.width) }}.compress(new(Column))
		if got := float64(len(frame)) / values; got > c.bytesAValue {
			t.Errorf("%s take %.2f bytes each, and should take %v", name, got, c.bytesAValue)
		}
	}
}

func TestColumnsShareTheirMatchesOnlyIfIndexesAndWidthAreEqual(t *testing.T) {
	r, indexes := rand.New(rand.NewPCG(1, 1)), make([]int32, 20_000)
	for i := range indexes {
		indexes[i] = r.Int32N(9000)
	}
	var pages []page
	for range 60 {
		own, entries := slices.Clone(indexes), &columnar.Column{Leaf: &columnar.Leaf{Width: 4 << r.IntN(2)}}
		own[len(own)-1], entries.Data = own[r.IntN(2)], alphabet(r)(9000*entries.Leaf.Width)
		p := page{levels: make([]byte, r.IntN(9)), add: func(f *Frame) { f.Repeats(own, entries) }}
		for _, index := range own {
			p.plain = append(p.plain, entries.Bytes(int(index))...)
		}
		pages = append(pages, p)
	}
	checkWithLibrary(t, pages)
}
