package wire

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/iotest"
)

func TestEnvelopesComeBackWholeHoweverMuchTheyDiffer(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var drawn, sent, read [EnvelopeSize]byte
	for range 10000 {
		for range r.IntN(5) * r.IntN(100) {
			drawn[r.IntN(EnvelopeSize)] = byte(r.Uint32())
		}
		f, trail, _, _ := ParseEnvelope(&drawn)
		trail &^= isShort
		link := bytes.NewReader(f.AppendShort(nil, trail, &sent))
		err := ReadEnvelope(iotest.OneByteReader(link), &read)
		if err != nil || link.Size() > EnvelopeSize || link.Len() > 0 || !bytes.Equal(read[:], f.AppendEnvelope(nil, trail)) {
			t.Fatalf("%+v took %d bytes, and came back as %x: %v", f, link.Size(), read, err)
		}
		f.To.Rank ^= 1
		if n := len(f.AppendShort(nil, trail, new(sent))); n != shortStart+1 {
			t.Fatalf("the same frame for another rank takes %d bytes", n)
		}
	}
}
