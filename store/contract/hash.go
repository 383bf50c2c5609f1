package contract

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

// Hash returns the hash of the concatenation of parts, as "xxh128:" and 32
// hexadecimal digits. It detects damage, not forgery.
func Hash(parts ...[]byte) string {
	h := xxh3.New()
	for _, p := range parts {
		_, _ = h.Write(p) // never fails
	}
	return HashText(h)
}

// HashText returns what [Hash] would for the bytes that h was given.
func HashText(h *xxh3.Hasher) string {
	return fmt.Sprintf("xxh128:%x", h.Sum128().Bytes())
}
