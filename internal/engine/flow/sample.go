package flow

import (
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/plan"
)

// A sort's samples are drawn by an estimate. If they come out too many, or leave one part most of the rows, they are drawn again by what is known then.

const (
	// A sort takes so many samples for each part of a rank's room that its rows fill, and for each rank. They have about sampleBytes each.
	samplesPerRank, sampleBytes = 256, 24
	// samplesRoom is the part of a rank's room that they are planned to take.
	samplesRoom = broadcastRoom / 2
	// A part that is sampled again gives about leastWholeKeys, however long those are. That mostly halves it, so mostSamplings are seldom needed.
	leastWholeKeys, mostSamplings = 4, 32
)

// samplesFor returns how many some rows should give, and how many there is room for if each has so many bytes.
func (c *cutter) samplesFor(rows Size, each float64) (wanted, most float64) {
	most = max(samplesRoom*c.Bytes/plan.Footprint(1, each), 1)
	return min(samplesPerRank*max(float64(c.Ranks), plan.Footprint(rows.Rows, rows.Bytes())/c.Bytes/divideTo), most), most
}

// sample returns a scan of the samples of some rows, and how those are drawn. Drawing closely reads all fields.
func (c *cutter) sample(in *Node, keys []plan.SortKey, rows Size, closely bool) (*Node, *plan.Order) {
	wanted, _ := c.samplesFor(rows, sampleBytes)
	drawn := &plan.Order{Keys: keys, Every: int64(max(rows.Rows/wanted, 1))}
	if closely {
		wanted = max(min(wanted, rows.Rows), 1)
		drawn.Every, drawn.ByFootprint = int64(max(plan.Footprint(rows.Rows, rows.Bytes())/wanted, 1)), true
		drawn.WholeBytes = int(max(samplesRoom*c.Bytes, leastWholeKeys*rows.RowBytes) / wanted)
	}
	return c.spoolSamples(in, drawn, Size{min(wanted, rows.Rows), sampleBytes}), drawn
}

func (c *cutter) spoolSamples(in *Node, drawn *plan.Order, expected Size) *Node {
	samples := &Node{
		Schema: schemaOf(expr.Type{Kind: expr.Blob}).Marshal(), Size: expected.times(in.Rows / max(c.size(in).Rows, 1)), // which size corrects again
		Inputs: []*Node{in.clone()}, Map: &plan.Operator{Sample: drawn},
	}
	c.spool(samples)
	return samples
}

// thinSamples reports whether a Place needs new samples, since it has far more rows than were expected. Every rank would hold too many.
func (c *cutter) thinSamples(n *Node) bool {
	if n.Map == nil || n.Map.Place == nil || n.Map.Place.ByFootprint {
		return false
	}
	made, expected := c.size(n.held()), c.size(n)
	rows := Size{made.Rows * float64(n.Map.Place.Every), expected.RowBytes}
	wanted, most := c.samplesFor(rows, made.RowBytes)
	if made.Rows <= 2*max(wanted, min(most, tinyRows), samplesPerRank) {
		return false
	}
	drawn := &plan.Order{Keys: n.Map.Place.Keys, Every: int64(rows.Rows / wanted)}
	n.Rows *= max(rows.Rows/max(expected.Rows, 1), 1)
	n.Inputs[1], n.Map, n.Holding = c.spoolSamples(n.streamed(), drawn, Size{wanted, made.RowBytes}), &plan.Operator{Place: drawn}, Holding{}
	return true
}

// sortAgain makes a new sort of a part that has far more than its share. Many of its rows may have one place, which no further bits would divide.
func (c *cutter) sortAgain(n *Node) error {
	part := n.held()
	if part.Size = c.size(part); part.Rows < 2 || n.Holding.Samplings == mostSamplings {
		return errNoRoom("one row")
	}
	unplaced := &Node{Schema: n.Schema, Size: part.Size, Inputs: []*Node{part}, Map: &plan.Operator{Project: &plan.Project{Fields: upTo(len(n.fields().Fields))}}}
	*n = Node{Schema: n.Schema, Size: part.Size, Inputs: []*Node{unplaced}, Sort: n.Gather.Operator.Sort, Holding: Holding{Verdict: notBroadcast, Samplings: n.Holding.Samplings + 1}}
	return nil
}
