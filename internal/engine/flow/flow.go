// Package flow cuts a query into steps, each of which has at most one exchange of rows and fits in the workers' memory.
// Steps run one after another, and pass rows on through spools: tables in the store. It does no I/O.
package flow

import "lockstep/internal/engine/plan"

// A Query is what remains to be done. It is plain data, which package exactjson carries.
type Query struct {
	Root *Node
	// Step is the one that is under way, or nil if the query is done.
	Step *Step
}

// Room is what the workers have for sets: so many Ranks, each with so many Bytes of plan.Footprint.
type Room struct {
	Ranks int
	Bytes float64
}

// New begins a query of so many tables.
func New(root *Node, tables int, room Room) (*Query, error) { panic("not yet") }

// Done ends the step and begins the next. made is what the step has added to each part of its spool, or else to its set or the output.
func (q *Query) Done(made []Size, room Room) error { panic("not yet") }

// A Shortage says why a step is given up.
type Shortage struct {
	Set plan.SetID
	// Footprint is about what all of the set's rows need, if that is known.
	Footprint float64
	// OneKey says that the set fits, but a rank has no room for the partners of one key.
	OneKey bool
}

// GiveUp puts smaller steps in place of the one that is under way, of which nothing counts.
func (q *Query) GiveUp(why Shortage, room Room) error { panic("not yet") }

// Forecast returns the steps from this one on, as they would be if every estimate held. It changes nothing.
func (q *Query) Forecast(room Room) ([]*Step, error) { panic("not yet") }
