//go:build !amd64

package codec

import "github.com/klauspost/compress/s2"

func expandSnappy(dst, src []byte) error {
	_, err := s2.Decode(dst, src)
	return err
}
