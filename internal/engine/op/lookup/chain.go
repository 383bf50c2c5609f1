package lookup

import (
	"context"
	"encoding/binary"
	"fmt"
)

// A Chain is the lookups of one Scanning, in the order in which a morsel goes through them. The
// answers to one may hold the keys of the next. It may be empty.
type Chain []*Lookup

// NewChain returns one that works until ctx ends. The configs have the same Sizes, which it divides among them.
func NewChain(ctx context.Context, configs []Config) (chain Chain) {
	var all float64
	for i := range configs {
		all += configs[i].waveBytes()
	}
	for link, c := range configs {
		if z, part := *c.Sizes, c.waveBytes()/all; len(configs) > 1 {
			z.Lookup, z.Wave, z.Pending = int64(part*float64(z.Lookup)), int64(part*float64(z.Wave)), z.Pending/len(configs)
			z.Distinct, c.Sizes = min(z.Distinct, int(c.Buckets.Set.Rows), int(z.Lookup/(4*keyBytes))), &z
		}
		chain = append(chain, New(ctx, c))
		chain[link].link = link
	}
	return chain
}

// keyBytes is about what a wave needs for each of its keys, and for each answer beside its row.
const keyBytes = 24

// waveBytes returns about the most that a wave needs, unless keys have many partners. It is the same at all ranks.
func (c *Config) waveBytes() float64 {
	morsels := 0
	for _, makers := range c.Work.Makers {
		morsels += makers.Len()
	}
	rows := 1 + float64(c.Work.Rows)/float64(max(morsels, 1))
	if !c.needsRows() {
		return rows * keyBytes
	}
	return rows*keyBytes + min(rows, c.Buckets.Set.Rows)*(c.Buckets.Set.RowBytes+keyBytes)
}

// Serve is the ask.Handler for requests of kind ask.Lookup.
func (c Chain) Serve(ctx context.Context, from int, data []byte) ([]byte, error) {
	link, n := binary.Uvarint(data)
	if n <= 0 || link >= uint64(len(c)) {
		return nil, fmt.Errorf("reading rank %d's request: %w", from, errMalformed)
	}
	return c[link].Serve(ctx, from, data)
}
