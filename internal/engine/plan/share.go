package plan

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"

	"lockstep/internal/exactjson"
)

// longShare is the JSON of about sixty files, whose names have much in common.
const longShare = 16 * KiB

// Encode returns a share as JSON, which is compressed if it is long.
func (s *Share) Encode() ([]byte, error) {
	text, err := exactjson.Marshal(s)
	if err != nil || len(text) < longShare {
		return text, err
	}
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
	_, err = packer.Write(text)
	err = errors.Join(err, packer.Close())
	return packed.Bytes(), err
}

// Decode fills an empty share.
func (s *Share) Decode(data []byte) error {
	if unpacker, err := gzip.NewReader(bytes.NewReader(data)); err == nil {
		if data, err = io.ReadAll(unpacker); err != nil {
			return err
		}
	}
	return exactjson.Unmarshal(data, s)
}
