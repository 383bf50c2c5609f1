package expr

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// The functions of a window, other than aggregates.
const (
	RowNumber   Op = "row_number"
	Rank        Op = "rank"
	DenseRank   Op = "dense_rank"
	PercentRank Op = "percent_rank"
	CumeDist    Op = "cume_dist"
	Ntile       Op = "ntile"
	// NthValue stands for lag, lead, first_value and last_value too.
	NthValue Op = "nth_value"
)

// A Window is some functions of the rows that share a row's partition. It is plain data, as an Expr is.
// Rows that are equal in the Order are peers. They come in the order of all their values.
type Window struct {
	Partition []*Expr   `json:",omitempty"`
	Order     []SortKey `json:",omitempty"`
	Calls     []*WindowCall
}

// A WindowCall has an Op or an Aggregate.
type WindowCall struct {
	Op        Op         `json:",omitempty"`
	Aggregate *Aggregate `json:",omitempty"`
	Type      Type
	// N is the count of an Ntile, or which Value of the frame a NthValue is: from 1, or back from -1.
	N           int64 `json:",omitempty"`
	Value       *Expr `json:",omitempty"`
	IgnoreNulls bool  `json:",omitempty"`
	// Frame is that of an Aggregate or a NthValue: its first row and its last.
	Frame   [2]Bound  `json:",omitzero"`
	Exclude Exclusion `json:",omitempty"`
}

// IsOfWhole reports whether it is an aggregate of the whole partition.
func (c *WindowCall) IsOfWhole() bool {
	return c.Aggregate != nil && c.Frame == [2]Bound{} && c.Exclude == ""
}

// An Exclusion names the rows that a frame lacks, as they are written after EXCLUDE.
type Exclusion string

// The exclusions. Ties are the row's peers without the row itself.
const (
	ExcludeRow   Exclusion = "CURRENT ROW"
	ExcludeGroup Exclusion = "GROUP"
	ExcludeTies  Exclusion = "TIES"
)

// A Bound is one end of a frame. The zero value is the partition's.
type Bound struct {
	Unit Unit `json:",omitempty"`
	// Offset counts Rows or Peers from the current one, and is negative for those before it.
	Offset int64 `json:",omitempty"`
	// For Values, the bound lies where Key, which has the window's order, reaches the current row's Limit. The two have one type.
	Key, Limit *Expr `json:",omitempty"`
	// SplitsPeers says that the Key is rounded and the Limit is not, so that peers may have different ones.
	SplitsPeers bool `json:",omitempty"`
}

// A Unit is what a Bound goes by.
type Unit uint8

// The units.
const (
	Unbounded Unit = iota
	Rows
	Peers
	Values
)

// SeesTies reports whether any result depends on the order among peers.
func (w *Window) SeesTies() bool {
	return slices.ContainsFunc(w.Calls, func(c *WindowCall) bool {
		return c.Op == RowNumber || c.Op == Ntile || c.Op == NthValue || c.Frame[0].Unit == Rows || c.Frame[1].Unit == Rows || c.Exclude != ""
	})
}

// Ties returns the order among peers in rows of these fields, or nil if any will do. In it no frame's bound ever falls.
func (w *Window) Ties(fields []*Expr) (keys []SortKey) {
	for _, c := range w.Calls {
		for _, b := range c.Frame {
			if b.SplitsPeers {
				keys = append(keys, SortKey{Value: b.Limit, Descending: w.Order[0].Descending})
			}
		}
	}
	if w.SeesTies() {
		keys = append(keys, SortKey{Value: Whole(fields...)})
	}
	return keys
}

// Keys returns the Partition and the Order as one order.
func (w *Window) Keys() (keys []SortKey) {
	for _, value := range w.Partition {
		keys = append(keys, SortKey{Value: value})
	}
	return append(keys, w.Order...)
}

// Inputs returns all that it computes of a row.
func (w *Window) Inputs() (all []*Expr) {
	w.Rewrite(func(e *Expr) *Expr {
		all = append(all, e)
		return e
	})
	return all
}

// Rewrite returns a copy with other Inputs, of the same types.
func (w *Window) Rewrite(rewrite func(*Expr) *Expr) *Window {
	copied := &Window{Partition: slices.Clone(w.Partition), Order: slices.Clone(w.Order)}
	var inputs []**Expr
	for i := range copied.Partition {
		inputs = append(inputs, &copied.Partition[i])
	}
	for i := range copied.Order {
		inputs = append(inputs, &copied.Order[i].Value)
	}
	for _, call := range w.Calls {
		c := new(*call)
		if copied.Calls = append(copied.Calls, c); c.Aggregate != nil {
			c.Aggregate = c.Aggregate.Rewrite(rewrite)
		}
		inputs = append(inputs, &c.Value, &c.Frame[0].Key, &c.Frame[0].Limit, &c.Frame[1].Key, &c.Frame[1].Limit)
	}
	for _, input := range inputs {
		if *input != nil {
			*input = rewrite(*input)
		}
	}
	return copied
}

// Only Whole and Hash make these.
const (
	OpWhole Op = "whole"
	OpHash  Op = "hash of key"
)

// Whole returns a Blob that orders rows by values of any types. It is equal only for rows that cannot be told apart.
func Whole(values ...*Expr) *Expr {
	return &Expr{Op: OpWhole, Type: Type{Kind: Blob}, Args: []*Expr{Pack(values...)}}
}

func wholeOperation(out *vector, args []*vector) {
	out.data = out.data[:0]
	for i := range out.n {
		out.starts[i], out.data = len(out.data), appendWhole(out.data, args[0], i)
		out.ends[i] = len(out.data)
	}
}

// Hash returns so many of the highest bits of a hash of some values, which is the same for equal ones and never NULL.
func Hash(bits int, values ...*Expr) *Expr {
	return &Expr{Op: OpHash, Type: Type{Kind: UBigInt}, Index: bits, Args: []*Expr{Pack(append([]*Expr{Bool(true)}, values...)[min(len(values), 1):]...)}}
}

func hashing(e *Expr) operation {
	var key []byte
	return func(out *vector, args []*vector) {
		if e.Index == 64 {
			clear(out.highs())
		}
		for i := range out.ints {
			key = appendKey(key[:0], args[0], i)
			out.ints[i] = int64(xxh3.Hash(key) >> (64 - e.Index))
		}
	}
}
