package shuffle

import (
	"iter"
	"math/rand/v2"
	"slices"

	"lockstep/internal/engine/place"
)

// A seating orders the makers of each morsel. Its Servers are seats, on which the ranks sit in a drawn order that is the same for all.
//
// Servers go by equal steps, as ranks are often spread over machines. Without the draw, one machine would
// so have the second makers of all of another's ranks, and twice the load. See journal/agreeing-who-is-slow.md.
type seating struct {
	seats          place.Servers
	rankOn, seatOf []int
}

func newSeating(ranks int, away []int) *seating {
	s := &seating{seats: place.Servers{Buckets: ranks * place.Cut, Ranks: ranks}, rankOn: rand.New(rand.NewPCG(1, 1)).Perm(ranks), seatOf: make([]int, ranks)}
	for seat, rank := range s.rankOn {
		s.seatOf[rank] = seat
		if _, isAway := slices.BinarySearch(away, rank); isAway {
			s.seats.Away = append(s.seats.Away, seat)
		}
	}
	return s
}

// Owner returns the rank that is asked first for a morsel.
func (s *seating) Owner(morsel int) int { return s.rankOn[s.seats.Owner(morsel)] }

// Of yields every rank once, in the order in which they are asked for it.
func (s *seating) Of(morsel int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for seat := range s.seats.Of(morsel) {
			if !yield(s.rankOn[seat]) {
				return
			}
		}
	}
}
