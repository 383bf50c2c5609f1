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
	// Unread says that Received lacks an all-to-all, for which the rank had no receive function.
	Unread bool   `json:"unread,omitempty"`
	Ledger Ledger `json:"ledger,omitzero"`
}

// A ledger is in every checkpoint that a worker sends, so it must not grow with the ranks or the collectives.
const (
	ledgerStages = 16
	ledgerGroups = 8
)

// A Ledger splits a rank's totals, so that most can still be compared if a rank has abandoned its sends.
// It does so by stage, which is an all-to-all or the collectives between two, and by group of senders.
// The stages beyond its size are left out.
type Ledger struct {
	// Stage counts the beginnings and ends of all-to-alls.
	Stage int `json:"stage"`
	// Balance is the digests sent, less those received.
	Balance [ledgerStages][ledgerGroups]uint32 `json:"balance"`
	// Excused has a bit for each group whose streams need not add up.
	Excused [ledgerStages]uint8 `json:"excused"`
}

// Enter counts the digest of a stream at its sender, or its negative at its receiver.
func (l *Ledger) Enter(from Rank, digest uint64) {
	if l.Stage < ledgerStages {
		l.Balance[l.Stage][from%ledgerGroups] += uint32(digest)
	}
}

// Excuse says that a rank's streams in this stage need not add up.
func (l *Ledger) Excuse(from Rank) {
	if l.Stage < ledgerStages {
		l.Excused[l.Stage] |= 1 << (from % ledgerGroups)
	}
}

// ExcuseAll says so of every rank's.
func (l *Ledger) ExcuseAll() {
	for group := range Rank(ledgerGroups) {
		l.Excuse(group)
	}
}

// Balanced reports whether all ranks' ledgers add up, as far as the first stage in which anything is excused.
// From there on, two workers of a rank may have had different batches, and so rightly send different ones.
func Balanced(ledgers []Ledger) bool {
	for stage := range ledgerStages {
		var excused uint8
		var balance [ledgerGroups]uint32
		for i := range ledgers {
			excused |= ledgers[i].Excused[stage]
			for group := range balance {
				balance[group] += ledgers[i].Balance[stage][group]
			}
		}
		for group := range balance {
			if balance[group] != 0 && excused&(1<<group) == 0 {
				return false
			}
		}
		if excused != 0 {
			break
		}
	}
	return true
}
