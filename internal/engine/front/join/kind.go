package join

import "lockstep/internal/engine/plan"

// Kind says which rows a join gives.
type Kind string

// The zero Kind means Inner. A row's partners are the other table's rows with an
// equal key, and a key that has a NULL equals none.
const (
	// Inner gives each left row together with each of its partners.
	Inner Kind = "inner"
	// Left, Right and Full also give the rows of the left table, the right one or
	// both that have no partner, with NULL in the other table's columns.
	Left  Kind = "left"
	Right Kind = "right"
	Full  Kind = "full"
	// Semi gives the left rows that have a partner, and Anti those that have
	// none. Both give each row once, and no right columns.
	Semi Kind = "semi"
	Anti Kind = "anti"
)

// Pairs reports whether the output has rows together with their partners.
func (k Kind) Pairs() bool { return k != Semi && k != Anti }

// Unpaired returns those of the left and of the right table.
func (k Kind) Unpaired() [2]plan.Unpaired {
	return [2]plan.Unpaired{
		{Matched: k == Semi, Unmatched: k == Left || k == Full || k == Anti},
		{Unmatched: k == Right || k == Full},
	}
}
