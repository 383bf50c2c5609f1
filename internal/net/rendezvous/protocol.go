// Package rendezvous tells workers how they look from outside and where the
// other ranks of their job are.
//
// A worker connects from the port that it punches from, and stays connected:
//
//	server: greeting   how you look, and my other address
//	                   (the worker gets a second greeting there, to compare)
//	worker: request    register me
//	server: update     your own entry
//	server: update     the entries that you have not had yet, again and again
//	                   (or none, twice a second, to show that it is running)
//	worker: request    call these ranks, when a link needs their attention
//
// The server keeps nothing that workers cannot tell it again, and its other messages
// number a few for each rank, whatever the number of pairs.
package rendezvous

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"lockstep/internal/net/punch"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// Entry is one rank's record in the roster. A brief one has only the Peer and the mapping of its NAT.
type Entry struct {
	Peer    wire.Peer
	Version uint32 // rises each time that the incarnation registers
	Address punch.Address
	// Certificate is the one that the server checked, so that peers need not.
	Certificate identity.Fingerprint
}

type greeting struct {
	Server     string           `json:"server,omitempty"` // new at each start
	Seen       netip.AddrPort   `json:"seen,omitzero"`
	Other      netip.AddrPort   `json:"other,omitzero"`
	Relays     []netip.AddrPort `json:"relays,omitempty"`
	RelayNames []string         `json:"relay_names,omitempty"` // as in Options
	RetryIn    time.Duration    `json:"retry_in,omitempty"`    // instead of the rest, when full
	Refusal    string           `json:"refusal,omitempty"`     // instead of the rest, for good
}

type request struct {
	Register *registration `json:"register,omitempty"`
	Call     []wire.Rank   `json:"call,omitempty"`
}

// registration names no public address. The server uses the one that it sees,
// so nobody can point a job's SYNs at somebody else. Nor does it name the job's
// size, which is in the certificate, so one worker can open only one roster.
type registration struct {
	Version uint32         `json:"version"`
	Private netip.AddrPort `json:"private"`
	Mapping punch.Mapping  `json:"mapping"`
	Running bool           `json:"running,omitempty"` // the worker has seen every rank before
	// Columns, if not zero, are those of a grid on which the worker links only to its row and its column.
	Columns wire.Rank `json:"columns,omitempty"`
}

func (r *registration) check() error {
	switch {
	case r == nil:
		return errors.New("the first request is not a registration")
	case !r.Private.Addr().Is4() || r.Mapping > punch.Symmetric || r.Columns < 0:
		return errors.New("the registration's address is not valid")
	}
	return nil
}

type update struct {
	Entries entries `json:"entries,omitempty"`
	Briefs  briefs  `json:"briefs,omitempty"`
	Callers entries `json:"callers,omitempty"`
}

func (u update) isEmpty() bool { return len(u.Entries)+len(u.Briefs)+len(u.Callers) == 0 }

// roster returns the entries, whole and brief.
func (u update) roster(ranks int) ([]Entry, error) {
	list, err := u.Entries.parse(ranks)
	if err != nil {
		return nil, err
	}
	return u.Briefs.appendTo(list, ranks)
}

const (
	// heartbeatInterval is under a second, so that it keeps a mapping which the kernel's keep-alives cannot.
	heartbeatInterval = 500 * time.Millisecond
	// silentAfter is when a server no longer counts as running.
	silentAfter = 2 * time.Second
)

const (
	maxGreeting = 16 << 10
	maxRequest  = 8 * wire.MaxRanks
	maxUpdate   = 3 * entrySize * wire.MaxRanks
)

// entries is packed, since every worker reads every rank's. Little-endian:
//
//	 0 rank   4 incarnation   12 version
//	16 public address and port   22 private address and port
//	28 mapping   29 resets   30 certificate
type entries []byte

const entrySize = 46

var le = binary.LittleEndian

func (b entries) add(e Entry) entries {
	b = le.AppendUint32(b, uint32(e.Peer.Rank))
	b = le.AppendUint64(b, uint64(e.Peer.Incarnation))
	b = le.AppendUint32(b, e.Version)
	for _, a := range [...]netip.AddrPort{e.Address.Public, e.Address.Private} {
		ip := a.Addr().As4()
		b = le.AppendUint16(append(b, ip[:]...), a.Port())
	}
	var resets byte
	if e.Address.NAT.Resets {
		resets = 1
	}
	return append(append(b, byte(e.Address.NAT.Mapping), resets), e.Certificate[:]...)
}

func (b entries) parse(ranks int) ([]Entry, error) {
	if len(b)%entrySize != 0 {
		return nil, fmt.Errorf("%d bytes are not a whole number of roster entries", len(b))
	}
	address := func(b []byte) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(b)), le.Uint16(b[4:]))
	}
	list := make([]Entry, 0, len(b)/entrySize)
	for e := range slices.Chunk(b, entrySize) {
		rank, nat := le.Uint32(e), punch.NAT{Mapping: punch.Mapping(e[28]), Resets: e[29] != 0}
		if rank >= uint32(ranks) || nat.Mapping > punch.Symmetric {
			return nil, fmt.Errorf("the roster's entry for rank %d is not valid", rank)
		}
		list = append(list, Entry{
			Peer:        wire.Peer{Rank: wire.Rank(rank), Incarnation: wire.Incarnation(le.Uint64(e[4:]))},
			Version:     le.Uint32(e[12:]),
			Address:     punch.Address{Public: address(e[16:]), Private: address(e[22:]), NAT: nat},
			Certificate: identity.Fingerprint(e[30:]),
		})
	}
	return list, nil
}
