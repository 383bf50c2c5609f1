package zpage

import "golang.org/x/sys/cpu"

// The assembly checks no bounds. It is given the same buffers as its twins, which do, and the tests run both.
var useAssembly = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

var useAVX512 = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI

func match(m *matcher, literals, plain []byte, texts []text, items []item, first uint32) int {
	if useAssembly {
		return matchAVX2(m, literals, plain, texts, items, first)
	}
	return matchInGo(m, literals, plain, texts, items, first)
}

func huffman(w *bitWriter, src []byte, table *huffmanTable) (lengths uint64) {
	if !useAssembly {
		return huffmanInGo(w, src, table)
	}
	if rest := len(src) % (64 * codesAtOnce); useAVX512 && rest < len(src) {
		lengths, src = huffmanAVX512(w, src[rest:], table, &streamOrder), src[:rest]
	}
	return lengths | huffmanBMI2(w, src, table)
}

// streamOrder arranges 64 bytes so that the last comes first once they have been widened, which takes eight at a time from each half of a lane.
var streamOrder = func() (order [64]byte) {
	for i := range order {
		order[i] = byte(63 - (i/8%2*32 + i/16*8 + i%8))
	}
	return order
}()

// huffmanAVX512 takes a positive multiple of 64 bytes.
//
//go:noescape
func huffmanAVX512(w *bitWriter, src []byte, table *huffmanTable, order *[64]byte) (lengths uint64)

func code(all []coded, sequences []sequence, counts *codeCounts) {
	for useAssembly && len(sequences) > 0 {
		short := codeBMI2(all, sequences, counts, &shortCodes)
		done := min(short+1, len(sequences))
		codeInGo(all[short:], sequences[short:done], counts)
		all, sequences = all[done:], sequences[done:]
	}
	codeInGo(all, sequences, counts)
}

func writeSequences(s *sequenceWriter, all []coded, tables *[3]fseTable) {
	if useAssembly {
		writeSequencesBMI2(s, all, tables)
	} else {
		writeSequencesInGo(s, all, tables)
	}
}

//go:noescape
func matchAVX2(m *matcher, literals, plain []byte, texts []text, items []item, first uint32) int

//go:noescape
func huffmanBMI2(w *bitWriter, src []byte, table *huffmanTable) (lengths uint64)

// codeBMI2 takes at least one sequence, and stops before the first whose lengths are not both short.
//
//go:noescape
func codeBMI2(all []coded, sequences []sequence, counts *codeCounts, short *[3][256]lengthCode) (done int)

//go:noescape
func writeSequencesBMI2(s *sequenceWriter, all []coded, tables *[3]fseTable)
