package wire

// Totals sums up whole streams. Every stream is in its sender's totals and in
// its receiver's, so in a sound round what all ranks sent adds up to what all
// ranks received.
type Totals struct {
	Batches int64  `json:"batches"`
	Bytes   int64  `json:"bytes"`
	Digest  uint64 `json:"digest,string"`
}

// Add counts u into t.
func (t *Totals) Add(u Totals) {
	t.Batches += u.Batches
	t.Bytes += u.Bytes
	t.Digest += u.Digest
}

// Streams sums up one rank's first operations of an attempt.
type Streams struct {
	Ops      uint32 `json:"ops"`
	Sent     Totals `json:"sent"`
	Received Totals `json:"received"`
}
