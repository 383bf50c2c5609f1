package rendezvous

import (
	"encoding/binary"
	"errors"

	"lockstep/internal/net/punch"
	"lockstep/internal/proto/wire"
)

// briefs are the entries of ranks that a worker has no link to, in rising order. Of those it needs only the
// incarnation and the kind of mapping. Each is two varints, mostly of one byte:
//
//	the step from the last rank, times mappings, plus the mapping
//	the step from the last incarnation, less that of the rank (signed)
type briefs []byte

const mappings = uint64(punch.Symmetric) + 1

// add appends the entry that follows last's.
func (b briefs) add(e Entry, last wire.Peer) briefs {
	step := uint64(e.Peer.Rank - last.Rank)
	b = binary.AppendUvarint(b, step*mappings+uint64(e.Address.NAT.Mapping))
	return binary.AppendVarint(b, int64(uint64(e.Peer.Incarnation-last.Incarnation)-step))
}

// appendTo parses the entries.
func (b briefs) appendTo(list []Entry, ranks int) ([]Entry, error) {
	for last := (wire.Peer{}); len(b) > 0; {
		first, n := binary.Uvarint(b)
		rest, m := binary.Varint(b[max(n, 0):])
		step := first / mappings
		if n <= 0 || m <= 0 || step >= uint64(ranks-int(last.Rank)) {
			return nil, errors.New("a brief entry of the roster is not valid")
		}
		last = wire.Peer{Rank: last.Rank + wire.Rank(step), Incarnation: last.Incarnation + wire.Incarnation(uint64(rest)+step)}
		list, b = append(list, Entry{Peer: last, Address: punch.Address{NAT: punch.NAT{Mapping: punch.Mapping(first % mappings)}}}), b[n+m:]
	}
	return list, nil
}
