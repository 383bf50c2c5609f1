package exec

import (
	"fmt"
	"slices"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/huge"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/skew"
	"lockstep/join/internal/spec"
)

// A partition is the build rows that a rank holds, heavy keys' copies included.
// They lie in order of arrival, which differs from one incarnation to the next.
// But each key's rows are grouped by round and sender, so that every incarnation
// gives a lookup the same answer.
type partition struct {
	partners
	table *scan.Table
	// keysInRows says that the rows have a key column, which is then held twice.
	keysInRows bool
	// keys includes the bare ones.
	keys   *index.Set
	rounds int // the build rounds whose rows are in
	// footprint counts all rows that came, also those that did not fit in room.
	footprint, room float64
	// weights takes the place of the rows and keys once they have outgrown their room.
	weights keyWeights

	// counts is nil unless the job combines rows. It has how many each stands for.
	counts []int64
	// order has the frames of the rounds that are in, by round and sender.
	order []index.Range
	// matched says of each key whether the probe table has it, once the rows are grouped.
	matched index.Bitset

	// These last only until the rows are grouped.
	keyOf               []int32         // by row; None for a NULL key
	arrivals            [][]index.Range // by sender: the frames of this round
	batch               *columnar.Batch
	batchKeys, bareKeys key.Keys
}

func newPartition(j *spec.Job, t *scan.Table, heldColumns []int, ranks int, memory int64) *partition {
	// Memory that is reserved and never touched costs nothing, whereas growing step by step copies.
	const margin = 1.1
	rows, room := int(margin*j.PlannedRows(ranks)), j.Room(memory)
	bytes, most := int(float64(rows)*j.RowBytes[skew.Build]), int(room/2)
	// Rows that outgrow their place are held three times: there, as frames, and in a place of the largest size.
	// From here on that would pass the room by more than it costs to begin with the largest.
	if bytes > most*2/3 {
		bytes = max(bytes, most)
	}
	store := columnar.NewRowStore(t.Schema, heldColumns, huge.Make[byte](0, bytes))
	store.Limit(most)
	schema, counts := t.Schema, []int64(nil)
	if j.Combines {
		schema, counts = schema.Concat(countColumn), []int64{}
	}
	return &partition{
		partners: partners{rows: store}, table: t, room: room, counts: counts,
		keysInRows: slices.ContainsFunc(t.Format.Fields, func(field int) bool { return slices.Contains(heldColumns, t.Schema.Fields[field].First) }),
		keys:       index.NewSet(rows), keyOf: make([]int32, 0, rows), arrivals: make([][]index.Range, ranks), batch: columnar.NewBatch(schema),
	}
}

// overflowed reports whether the rows have outgrown their room, and are gone.
func (p *partition) overflowed() bool { return p.weights != nil }

// nullKey is the number under which the rows with a NULL key are grouped.
func (p *partition) nullKey() int32 { return int32(p.keys.Len()) }

// read puts a message's rows in p.batch and its bare keys in p.bareKeys. It returns what follows the rows.
func (p *partition) read(message []byte) (trailer []byte, err error) {
	p.batch.Reset()
	frame, err := cutKeys(message, p.table.Format, &p.bareKeys)
	if err == nil {
		err = p.batch.AppendFrame(frame)
	}
	if err != nil {
		return nil, fmt.Errorf("reading build rows: %w", err)
	}
	return message[len(frame):], nil
}

// compress returns a message with its rows compressed.
func (p *partition) compress(packer *columnar.Packer, message []byte) ([]byte, error) {
	trailer, err := p.read(message)
	if err != nil || p.batch.Rows() == 0 {
		return message, err
	}
	return append(packer.Frame(p.batch, true), trailer...), nil
}

// add adds a message's rows and bare keys. The partition overflows if its footprint passes the limit.
func (p *partition) add(sender lockstep.Rank, message []byte, limit float64) error {
	if _, err := p.read(message); err != nil {
		return err
	}
	p.table.Format.Read(p.batch, &p.batchKeys)
	p.footprint += spec.Footprint(float64(p.batch.Rows()), float64(p.batch.Size()))
	if p.keysInRows {
		p.footprint += float64(p.batchKeys.Size())
	}
	// Batches come in any order, but only their sum is tested, so a replacement decides the same.
	if !p.overflowed() && (p.footprint > limit || len(p.keyOf)+p.batch.Rows() > spec.MaxPartitionRows) {
		p.weighInstead()
	}
	if p.overflowed() {
		p.weighBatch()
		return nil
	}
	p.keys.Add(nil, &p.bareKeys)
	first := len(p.keyOf)
	p.keyOf = p.keys.Add(p.keyOf, &p.batchKeys)
	p.arrivals[sender] = append(p.arrivals[sender], index.Range{From: int32(first), To: int32(len(p.keyOf))})
	if p.counts != nil {
		p.counts = append(p.counts, columnar.Values[int64](&p.batch.Columns[len(p.batch.Columns)-1])...)
	}
	return lockstep.Fatal(p.append(p.batch))
}

// tableRows returns how many rows of the build table a key has here.
func (p *partition) tableRows(number int32) (n int64) {
	if p.counts == nil {
		return int64(len(p.groups.Rows(number)))
	}
	for _, row := range p.groups.Rows(number) {
		n += p.counts[row]
	}
	return n
}

// anyExceeds reports whether the rows of one of some keys have more than so many bytes.
func (p *partition) anyExceeds(numbers []int32, bytes int) bool {
	return p.rows.Size() > bytes && slices.ContainsFunc(numbers, func(number int32) bool {
		size := 0
		if number != index.None && len(p.groups.Rows(number))*p.widest > bytes {
			for _, row := range p.groups.Rows(number) {
				size += p.rows.RowSize(int(row))
			}
		}
		return size > bytes
	})
}

// endRound is called when all rows of a build round are in.
func (p *partition) endRound() {
	p.order = append(p.order, slices.Concat(p.arrivals...)...)
	clear(p.arrivals)
	p.rounds++
}

// weighInstead drops the rows, and keeps only the bytes of each key.
func (p *partition) weighInstead() {
	p.weights = p.weigh()
	p.partners, p.keys, p.keyOf, p.arrivals = partners{}, nil, nil, nil
}

// weigh returns the bytes of each key, while the rows are not yet grouped.
func (p *partition) weigh() keyWeights {
	weights := keyWeights{}
	keyBytes := p.keys.Keys.Size() / max(len(p.keyOf), 1)
	for row, number := range p.keyOf {
		if number != index.None {
			weights.add(p.keys.Keys.Hashes[number], spec.Footprint(1, float64(p.rows.RowSize(row)+keyBytes)))
		}
	}
	return weights
}

func (p *partition) weighBatch() {
	for row, hash := range p.batchKeys.Hashes {
		if !p.batchKeys.Null[row] {
			p.weights.add(hash, spec.Footprint(1, float64(p.batch.RowSize(row))))
		}
	}
}

// group groups the rows of a complete partition by key. With padded, it adds the padding's row.
func (p *partition) group(padded bool) error {
	for row, number := range p.keyOf {
		if number == index.None {
			p.keyOf[row] = p.nullKey()
		}
	}
	p.padding = p.nullKey() + 1
	if padded {
		p.order = append(p.order, index.Range{From: int32(len(p.keyOf)), To: int32(len(p.keyOf) + 1)})
		p.keyOf = append(p.keyOf, p.padding)
		if err := p.append(nullRow(p.table.Schema)); err != nil {
			return lockstep.Fatal(err)
		}
	}
	p.groups, p.matched = index.NewGroups(p.keyOf, int(p.padding)+1, p.order), index.NewBitset(p.keys.Len())
	p.keyOf, p.arrivals, p.batch, p.batchKeys = nil, nil, nil, key.Keys{}
	return nil
}
