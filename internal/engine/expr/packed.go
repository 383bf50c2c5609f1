package expr

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"lockstep/internal/data/columnar/mem"
)

// A string of up to 7 bytes is one word: its bytes from the top, and its length in the lowest.
// That byte is longString for a longer one.
const longString, nullWord = 0xff, 0x5bd1e9955bd1e995

// stringWords fills in the word of each string. That of a long one has a hash.
func stringWords(words []int64, v *vector) {
	starts, ends, data := v.starts[:len(words)], v.ends[:len(words)], v.data
	for i := range words {
		if s := data[starts[i]:ends[i]]; len(s) < 8 {
			words[i] = int64(mem.Head(s)) | int64(len(s))
		} else {
			words[i] = int64(xxh3.Hash(s)) | longString
		}
	}
	for i, null := range v.null {
		if null != 0 {
			words[i] = nullWord
		}
	}
}

// packedStrings holds a short string in a third of what a vector takes, and compares it with one load.
type packedStrings struct {
	words []int64 // That of a long string says where it is in data.
	data  []byte  // each after its length
	// recent has long strings by their hashes. One that comes again is not copied, so those of a column with few stay in a core's cache.
	recent []recentString
}

type recentString struct{ hash, word int64 }

func (p *packedStrings) reset() {
	p.words, p.data = p.words[:0], p.data[:0]
	clear(p.recent)
}

// append adds some values of v, whose stringWords are given.
func (p *packedStrings) append(v *vector, words []int64, places []int32) {
	added := convert(mem.Extend(&p.words, len(places)), words, places)
	for i, word := range added {
		if byte(word) != longString {
			continue
		}
		if p.recent == nil {
			p.recent = make([]recentString, recentStrings)
		}
		s, r := v.text(int(places[i])), &p.recent[uint64(word)>>8%recentStrings]
		if r.hash != word || string(p.long(r.word)) != s {
			*r = recentString{word, int64(len(p.data))<<8 | longString}
			p.data = append(binary.AppendUvarint(mem.Grow(p.data, binary.MaxVarintLen64+len(s)), uint64(len(s))), s...)
		}
		added[i] = r.word
	}
}

const recentStrings = 512

func (p *packedStrings) long(word int64) []byte {
	rest := p.data[word>>8:]
	length, n := binary.Uvarint(rest)
	return rest[n:][:length]
}

// equal reports whether the string at some place is the ith of v, which has the given word.
func (p *packedStrings) equal(place int32, v *vector, i int, word int64) bool {
	if own := p.words[place]; byte(word&own) == longString {
		return string(p.long(own)) == v.text(i)
	}
	return p.words[place] == word
}

// unpack makes out some of the strings.
func (p *packedStrings) unpack(out *vector, kind Kind, places []int32) *vector {
	out.reset(kind, len(places))
	data := out.data[:0]
	for i, place := range places {
		out.starts[i] = len(data)
		switch word := p.words[place]; {
		case byte(word) < 8:
			data = binary.BigEndian.AppendUint64(data, uint64(word))[:len(data)+int(byte(word))]
		case word == nullWord:
			out.nulls()[i] = 1
		default:
			data = append(data, p.long(word)...)
		}
		out.ends[i] = len(data)
	}
	out.data = data
	return out
}
