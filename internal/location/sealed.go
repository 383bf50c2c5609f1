package location

import (
	"bytes"
	"encoding/json"
	"slices"

	"lockstep/store"
)

// A seal begins the last member of a stored JSON object, which is the hash of all the text before it.
type seal string

const (
	reportSeal seal = `,"report_hash":`
	claimSeal  seal = `,"claim_hash":`
)

func (s seal) marshal(value any) ([]byte, error) {
	data, err := json.Marshal(value)
	return s.end(bytes.TrimSuffix(data, []byte("}"))), err
}

// unmarshal also takes an object with no hash, as earlier releases wrote it.
func (s seal) unmarshal(data []byte, value any) error {
	if at := bytes.LastIndex(data, []byte(s)); at >= 0 && !bytes.Equal(data, s.end(data[:at])) {
		return errDamaged
	}
	return json.Unmarshal(data, value)
}

// end completes an object that lacks its closing brace.
func (s seal) end(members []byte) []byte {
	return slices.Concat(members, []byte(string(s)+`"`+store.Hash(members)+`"}`))
}
