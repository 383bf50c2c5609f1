package python

import (
	"fmt"
	"testing"

	"github.com/zeebo/xxh3"
)

func FuzzSpaceAroundAValueDoesNotChangeItsHash(f *testing.F) {
	for _, text := range []string{"", "-", ".", "7", "-0x7", "1e999", "1_0.5", "2024-1-31T1:02:03.5-03:30", "1:", "-inf", "{", "0b"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if hash := hashText([]byte(text)); hash != xxh3.HashString(text) && hash != hashText([]byte(" "+text+"\n")) {
			t.Errorf("%q has another hash with space around it", text)
		}
	})
}

// BenchmarkHashText has keys that spell a value, keys that begin like one, and keys that do neither.
func BenchmarkHashText(b *testing.B) {
	for _, form := range []string{"sample-%d", "%d", "%d.25", "2024-01-31 10:00:00.%06d", "1:%d:A:G", "10.0.0.%d", "%032x", "%08x-0000-4000-8000-0123456789ab"} {
		keys := make([][]byte, 1024)
		for i := range keys {
			keys[i] = fmt.Appendf(nil, form, 977*i)
		}
		for name, hash := range map[string]func([]byte) uint64{"bytes": xxh3.Hash, "value": hashText} {
			b.Run(form+"/"+name, func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					hash(keys[i%len(keys)])
				}
			})
		}
	}
}
