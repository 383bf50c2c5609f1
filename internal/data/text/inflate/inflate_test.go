package inflate

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

// inflate decodes a stream, with input and room that grow by some step.
func inflate(in []byte, room, step int) (_ []byte, bit int, _ error) {
	const guard = 512
	d, buffer := new(Decoder), make([]byte, room+guard)
	at, read, limit := 0, min(step, len(in)), min(step, room)
	for {
		var err error
		switch at, err = d.Block(buffer[:limit], at, slices.Clip(in[:read])); {
		case slices.Max(buffer[limit:limit+guard]) > 0:
			panic("it wrote beyond its room")
		case errors.Is(err, ErrInput) && read < len(in):
			read = min(read+step, len(in))
		case errors.Is(err, ErrRoom) && limit < room:
			limit = min(limit+step, room)
		case err != nil || d.Final:
			return buffer[:at], d.Bit, err
		}
	}
}

func deflate(text []byte, level int) []byte {
	var out bytes.Buffer
	w, _ := flate.NewWriter(&out, level)
	_, _ = w.Write(text)
	_ = w.Close()
	return out.Bytes()
}

// draw returns text with rare bytes, so that codes are long, and with matches of every length and distance.
func draw(r *rand.Rand, n int) (text []byte) {
	for len(text) < n {
		if r.IntN(3) > 0 || len(text) == 0 {
			text = append(text, byte(r.ExpFloat64()*12))
			continue
		}
		distance := 1 + r.IntN(min(len(text), 1<<r.IntN(16)))
		for range r.IntN(1 << r.IntN(10)) {
			text = append(text, text[len(text)-distance])
		}
	}
	return text
}

// withEach runs a test with the kernel, if there is one, and without.
func withEach(test func()) {
	defer func(was bool) { useAssembly = was }(useAssembly)
	test()
	useAssembly = false
	test()
}

func TestItUndoesDeflateInAnySteps(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{0, 1, 40, 3000, 400_000} {
		for _, level := range []int{flate.HuffmanOnly, 0, 1, 6, 9} {
			text := draw(r, size)
			in := deflate(text, level)
			withEach(func() {
				for _, step := range []int{1 + size/5000, 700, 1 << 20} {
					if got, bit, err := inflate(in, len(text), step); err != nil || !bytes.Equal(got, text) || (bit+7)/8 != len(in) {
						t.Fatalf("%d bytes at level %d in steps of %d give %d: %v", len(text), level, step, len(got), err)
					}
				}
			})
		}
	}
}

func checkAgainstTheLibrary(t *testing.T, in []byte) {
	const room = 1 << 17
	want, wantErr := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(in)), room+1))
	var outcomes []string
	withEach(func() {
		got, bit, err := inflate(in, room, room)
		// The library may read on before it sees the end of a stream.
		if len(want) <= room && (err == nil) != (wantErr == nil) && !errors.Is(wantErr, io.ErrUnexpectedEOF) || err == nil && wantErr == nil && !bytes.Equal(got, want) {
			t.Fatalf("%x gives %d bytes (%v), not %d (%v)", in, len(got), err, len(want), wantErr)
		}
		outcomes = append(outcomes, fmt.Sprint(string(got), bit, err))
	})
	if outcomes[0] != outcomes[1] {
		t.Fatalf("the kernel and its twin differ on %x", in)
	}
}

func TestDamageIsTakenAsTheLibraryTakesIt(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	whole := deflate(draw(r, 20_000), 6)
	for range 3000 {
		in := bytes.Clone(whole)
		in[r.IntN(1<<r.IntN(12))%len(in)] ^= 1 << r.IntN(8)
		checkAgainstTheLibrary(t, in)
	}
}

func FuzzAnyBytesAreTakenAsTheLibraryTakesThem(f *testing.F) {
	r := rand.New(rand.NewPCG(3, 3))
	for _, level := range []int{0, 1, 9} {
		f.Add(deflate(draw(r, 60), level))
		f.Add(deflate(draw(r, 4000), level))
	}
	f.Fuzz(checkAgainstTheLibrary)
}
