package control

import (
	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
)

// Post is a note that a rank leaves with the coordinator for the others, until the attempt ends.
type Post struct {
	Note    []byte        `json:"note,omitempty"`
	Objects []joblog.Blob `json:"objects,omitempty"`
}

// About answers an Up.Ask.
type About struct {
	Attempt wire.Attempt `json:"attempt"`
	Rank    wire.Rank    `json:"rank"`
	Share   []byte       `json:"share,omitempty"`
	Note    []byte       `json:"note,omitempty"`
}

// RankSet has a bit for each rank.
type RankSet []byte

// NewRankSet returns an empty set with room for so many ranks.
func NewRankSet(ranks int) RankSet { return make(RankSet, (ranks+7)/8) }

// Add puts r in the set.
func (s RankSet) Add(r wire.Rank) { s[r/8] |= 1 << (r % 8) }

// Has reports whether r is in the set.
func (s RankSet) Has(r wire.Rank) bool { return r >= 0 && int(r/8) < len(s) && s[r/8]&(1<<(r%8)) != 0 }
