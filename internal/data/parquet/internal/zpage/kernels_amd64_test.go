package zpage

import (
	"bytes"
	"slices"
	"testing"
)

func FuzzTheAssemblyGivesTheBytesOfItsTwins(f *testing.F) {
	for seed := range uint64(seeds) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		pages := drawColumn(seed)
		byDefault := compressAll(pages)
		defer func(all, wide bool) { useAssembly, useAVX512 = all, wide }(useAssembly, useAVX512)
		for _, without := range []*bool{&useAVX512, &useAssembly} {
			if *without = false; !slices.EqualFunc(byDefault, compressAll(pages), bytes.Equal) {
				t.Fatal("the frames differ")
			}
		}
	})
}
