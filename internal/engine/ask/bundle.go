package ask

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"
)

// A bundle is some requests that go to one rank in one call.
type bundle struct {
	to      int
	places  []int    // by which their sender knows them
	parcels []Parcel // the requests, and then their replies, or nil if the call has failed
	giveUp  context.CancelFunc
}

func (b *bundle) add(place int, request Parcel) {
	b.places, b.parcels = append(b.places, place), append(b.parcels, request)
}

// callAll sends some bundles, each after a head. It calls each once for every request, with its reply or an empty one, and with how long the last
// bundle that came has taken. It gives one up if its rank is doubted, or after the part 1/haste of bundlePatience.
func (a *Asker) callAll(ctx context.Context, head []byte, open []*bundle, haste int, each func(place int, reply Parcel, took time.Duration) error) (err error) {
	var calling sync.WaitGroup
	defer calling.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended, all := make(chan *bundle, len(open)), len(open)
	for _, b := range open {
		var call context.Context
		call, b.giveUp = context.WithCancel(ctx)
		calling.Go(func() {
			a.callWith(call, head, b)
			ended <- b
		})
	}

	const lookEvery = 4 * tick
	var waited, took time.Duration
	hand := func(b *bundle, replies []Parcel) {
		replies = append(replies, make([]Parcel, len(b.places)-len(replies))...)
		for i := 0; i < len(b.places) && err == nil; i++ {
			err = each(b.places[i], replies[i], took)
		}
	}
	for ticks, answered := time.Tick(lookEvery), 0; len(open) > 0 && err == nil; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case b := <-ended:
			if i := slices.Index(open, b); i >= 0 {
				open, took, answered = slices.Delete(open, i, i+1), waited, answered+1
				hand(b, b.parcels)
			}
		case <-ticks:
			waited += lookEvery
			overdue := len(ended) == 0 && time.Duration(haste)*(waited-took) >= bundlePatience(took, answered, len(open), all)
			open = slices.DeleteFunc(open, func(b *bundle) bool {
				if !overdue && !a.Late(b.to) {
					return false
				}
				b.giveUp()
				hand(b, nil)
				return true
			})
		}
	}
	return err
}

// bundlePatience returns how long the open bundles are waited for, after the last one that came has taken so long.
// To give up a few costs little. To give up many would add load just when all are slow.
func bundlePatience(took time.Duration, answered, open, all int) time.Duration {
	switch {
	case open <= max(all/3, few):
		return max(took/2, patienceFor(open))
	case answered <= 1: // That may be the rank's own.
		return Unsure * longestTurn
	}
	return Unsure * max(took, patienceFor(open))
}

// callWith replaces a bundle's requests with their replies. A call fails only as the
// round or a step does, and that is for the requests to meet when they are made singly.
func (a *Asker) callWith(ctx context.Context, head []byte, b *bundle) {
	data := appendParcels(slices.Clip(head), b.parcels)
	b.parcels = nil
	data, err := a.Call(ctx, b.to, data)
	if replies, malformed := parseParcels(data); err == nil && malformed == nil && len(replies) == len(b.places) {
		b.parcels = replies
	}
}

// appendParcels writes each as its rank, its author, its length and its data. Empty data is read as nil.
func appendParcels(data []byte, parcels []Parcel) []byte {
	size := 0
	for _, p := range parcels {
		size += 2*binary.MaxVarintLen32 + binary.MaxVarintLen64 + len(p.Data)
	}
	data = slices.Grow(data, size)
	for _, p := range parcels {
		for _, n := range [...]uint64{uint64(p.Rank), p.author, uint64(len(p.Data))} {
			data = binary.AppendUvarint(data, n)
		}
		data = append(data, p.Data...)
	}
	return data
}

var errMalformed = errors.New("a bundle of requests is malformed")

func parseParcels(data []byte) (parcels []Parcel, _ error) {
	for len(data) > 0 {
		var head [3]uint64
		for i := range head {
			var n int
			if head[i], n = binary.Uvarint(data); n <= 0 {
				return nil, errMalformed
			}
			data = data[n:]
		}
		p, size := Parcel{Rank: int(head[0]), author: head[1]}, head[2]
		if size > uint64(len(data)) {
			return nil, errMalformed
		} else if size > 0 {
			p.Data = data[:size:size]
		}
		parcels, data = append(parcels, p), data[size:]
	}
	return parcels, nil
}
