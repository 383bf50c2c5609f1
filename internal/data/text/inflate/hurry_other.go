//go:build !amd64

package inflate

var useAssembly = false

func (d *Decoder) hurry(_ []byte, at int, _ []byte) int { return at }
