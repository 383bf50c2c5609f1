package wire

import (
	"io"
	"math/bits"
)

// Between two workers, an envelope may have only the bytes in which it differs from the link's last:
//
//	0 trail, with isShort    1 kind    2 flags    3 a bit for each later byte    11 those whose bit is set
//
// Among a thousand ranks a frame can be as small as a kilobyte, and this takes its envelope to about 20 bytes.
const (
	isShort            = 0x40
	maskAt, shortStart = 3, 11
)

// AppendShort is AppendEnvelope in whichever form is shorter. It replaces last, which is all zeros on a new link.
func (f *Frame) AppendShort(b []byte, t Trail, last *[EnvelopeSize]byte) []byte {
	before := *last
	whole := f.AppendEnvelope(last[:0], t)
	var changed [EnvelopeSize]byte
	mask, n := uint64(0), 0
	for i, c := range whole[maskAt:] {
		if c != before[maskAt+i] {
			mask, changed[n], n = mask|1<<i, c, n+1
		}
	}
	if shortStart+n >= EnvelopeSize {
		return append(b, whole...)
	}
	return append(le.AppendUint64(append(b, whole[0]|isShort, whole[1], whole[2]), mask), changed[:n]...)
}

// ReadEnvelope reads one of either form, and replaces last with the whole of it.
func ReadEnvelope(r io.Reader, last *[EnvelopeSize]byte) error {
	whole := *last
	if _, err := io.ReadFull(r, last[:shortStart]); err != nil {
		return err
	}
	if last[0]&isShort == 0 {
		_, err := io.ReadFull(r, last[shortStart:])
		return err
	}
	whole[0], whole[1], whole[2] = last[0]&^isShort, last[1], last[2]
	mask := le.Uint64(last[maskAt:])
	n, err := io.ReadFull(r, last[:bits.OnesCount64(mask)])
	for _, c := range last[:n] {
		whole[maskAt+bits.TrailingZeros64(mask)] = c
		mask &= mask - 1
	}
	*last = whole
	return err
}
