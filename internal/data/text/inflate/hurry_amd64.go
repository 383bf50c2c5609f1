package inflate

import "golang.org/x/sys/cpu"

var useAssembly = cpu.X86.HasAVX2 && cpu.X86.HasBMI2

// One turn of the kernel may write three literals and a match of 258 bytes, rounded up. It may read eight bytes, twice.
const outMargin, inMargin = 320, 24

// hurry is decode, as far as nothing has to be checked but distances. It stops before whatever is special or not valid.
func (d *Decoder) hurry(out []byte, at int, in []byte) int {
	if useAssembly && at+outMargin < len(out) && d.Bit/8+inMargin < len(in) {
		at, d.Bit = hurryBMI2(out[:len(out)-outMargin], at, in[:len(in)-inMargin], d.Bit, &d.symbols, &d.distances)
	}
	return at
}

// patterns has, for each short distance, where among its bytes each of 16 comes from, and how many of those are whole repeats.
var patterns = func() (all [16][32]byte) { //nolint:unused // The assembly reads it.
	for distance := 1; distance < len(all); distance++ {
		for i := range 16 {
			all[distance][i] = byte(i % distance)
		}
		all[distance][16] = byte(16 - 16%distance)
	}
	return all
}()

//go:noescape
func hurryBMI2(out []byte, at int, in []byte, bit int, symbols *[symbolEntries]entry, distances *[distanceEntries]entry) (atAfter, bitAfter int)
