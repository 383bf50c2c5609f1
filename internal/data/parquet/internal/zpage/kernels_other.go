//go:build !amd64

package zpage

var (
	match          = matchInGo
	huffman        = huffmanInGo
	code           = codeInGo
	writeSequences = writeSequencesInGo
)
