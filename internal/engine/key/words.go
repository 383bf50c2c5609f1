package key

import "lockstep/internal/data/columnar"

// IsWord reports whether one of the key's columns is compared as 64 bits.
func (f *Format) IsWord(part int) bool { return f.components[part].form == word }

// ReadWords replaces k with the values of such a column, which are not hashed: integers that are near each other stay so.
func (f *Format) ReadWords(part int, c *columnar.Column, k *Keys) {
	k.reset(c.Rows())
	markNulls(c, k.Null)
	f.components[part].readWords(c, k.Hashes, k.Null)
}

// OfWords replaces k with what Read gives, for keys that are not Null and whose columns are all words, as ReadWords gave them.
func (f *Format) OfWords(words [][]uint64, k *Keys) {
	if k.reset(len(words[0])); !f.isWord() {
		f.joinParts(nil, words, k)
		f.hashBytes(k)
		return
	}
	copy(k.Hashes, words[0])
	f.hashWords(k)
}

func (f *Format) hashWords(k *Keys) {
	for row, w := range k.Hashes {
		k.Hashes[row] = permute(w + f.seed)
	}
}

// reset makes room for so many keys, of which none is Null.
func (k *Keys) reset(n int) {
	k.Hashes, k.Null = resize(k.Hashes, n), resize(k.Null, n)
	k.cells, k.data, k.ends, k.long = k.cells[:0], k.data[:0], k.ends[:0], 0
	clear(k.Null)
}
