package optimize

import (
	"crypto/sha256"
	"fmt"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/exactjson"
)

// Each use of a WITH table is planned by itself, so that its own filters reach its scans. What has come out alike in the end is computed once.
// That takes a step and a spool, so it must give few rows, and save steps or the reading of commonRows. Few is one for readToAGiven, or up to fewRows.
const commonRows, readToAGiven, fewRows = 1 << 20, 8, 1 << 16

// A sharing finds the nodes that give the same rows.
type sharing struct {
	*optimizer
	known map[*flow.Node]work
	first map[digest]*flow.Node
}

type digest [sha256.Size]byte

// A work is what a node does, whatever its fields are called, and how many rows its scans read for that.
type work struct {
	digest
	read   float64
	groups bool // it or a node below it, which takes a step
}

func (w work) isWorthSharing(n *flow.Node) bool {
	return n.Aggregate != nil || (w.groups || w.read >= commonRows) && n.Rows <= max(w.read/readToAGiven, fewRows)
}

// shareCommon has the largest parts of a tree that are alike be one node.
func (o *optimizer) shareCommon(root *flow.Node) {
	s := sharing{o, map[*flow.Node]work{}, map[digest]*flow.Node{}}
	s.workOf(root)
	s.visit(root)
}

func (s sharing) visit(n *flow.Node) {
	for i, in := range n.Inputs {
		w := s.known[in]
		switch first := s.first[w.digest]; {
		case first == nil:
			s.first[w.digest] = in
			s.visit(in)
		case first == in:
		case w.isWorthSharing(in):
			fields := make([]int, len(must(columnar.ParseSchema(in.Schema)).Fields))
			for field := range fields {
				fields[field] = field
			}
			n.Inputs[i] = &flow.Node{Schema: in.Schema, Size: in.Size, Inputs: []*flow.Node{first}, Map: &plan.Operator{Project: &plan.Project{Fields: fields}}}
		default:
			s.visit(in)
		}
	}
}

func (s sharing) workOf(n *flow.Node) (w work) {
	if known, ok := s.known[n]; ok {
		return known
	}
	own, hash := *n, sha256.New()
	for _, in := range n.Inputs {
		below := s.workOf(in)
		w.read, w.groups = w.read+below.read, w.groups || below.groups
		hash.Write(below.digest[:])
	}
	w.groups = w.groups || n.Aggregate != nil
	own.Inputs, own.Size, own.Schema = nil, flow.Size{}, nameless(n.Schema)
	if n.Scan != nil {
		table := s.scans[n.Scan.Table]
		own.Scan = &flow.Scan{Scan: n.Scan.Scan}
		own.Scan.Table, w.read = 0, n.Scan.Read
		fmt.Fprintf(hash, "%q %d %s", table.Table, table.Enough, must(exactjson.Marshal(table.Narrowed)))
	}
	hash.Write(must(exactjson.Marshal(&own)))
	w.digest = digest(hash.Sum(nil))
	s.known[n] = w
	return w
}

// nameless returns a schema whose fields are called by their places.
func nameless(schema []byte) []byte {
	fields := must(columnar.ParseSchema(schema)).Fields
	for i := range fields {
		fields[i].Name = fmt.Sprint(i)
	}
	return columnar.SchemaOf(fields...).Marshal()
}
