package shuffle

import (
	"context"
	"encoding/binary"
	"slices"

	"lockstep"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/split"
)

// A label follows each piece in an all-to-all.
type label struct {
	Morsel int64  // its first row
	Bucket uint32 // the first that the piece is for
	// Counted says that it follows the morsel's Count instead, which goes to the first bucket of its own partition.
	Counted bool
}

// AllToAll takes the place of Start and Fetch if the exchange is through the store, where a request would cost two objects.
// Every rank calls it. It reads its own morsels, and sends each bucket's rows to its owner, the same bytes in every attempt.
//
// each is as for Fetch, and is also told which range of servers.Owned the piece is for, by its first bucket.
// The counts are by bucket, as Fetch would give them. If any rank has refused before, all get ErrRefused.
func (f *Filling) AllToAll(ctx context.Context, r *lockstep.Round, servers place.Servers, each func(bucket int, morsel int64, piece []byte) error) (map[int]Count, error) {
	s := &pusher{Filling: f, servers: servers}
	givenUp, counts := f.refused.Load(), map[int]Count{}
	receive := lockstep.EachBatch(func(_ lockstep.Rank, data []byte) error {
		if givenUp = givenUp || len(data) == 0; givenUp {
			return nil
		}
		var l label
		end := max(len(data)-binary.Size(l), 0)
		if _, err := binary.Decode(data[end:], binary.LittleEndian, &l); err != nil {
			return errMalformed
		}
		if !l.Counted {
			return each(int(l.Bucket), l.Morsel, slices.Clone(data[:end]))
		}
		var count Count
		_, err := binary.Decode(data, binary.LittleEndian, &count)
		count.Add(counts[int(l.Bucket)])
		counts[int(l.Bucket)] = count
		return err
	})
	err := r.AllToAll(ctx, s.send, receive)
	if err == nil && givenUp {
		err = ErrRefused
	}
	return counts, err
}

// A pusher is the sending side of an all-to-all.
type pusher struct {
	*Filling
	servers place.Servers
	out     *lockstep.Sender
}

func (s *pusher) send(ctx context.Context, out *lockstep.Sender) error {
	if s.out = out; s.refused.Load() {
		return s.refuse(ctx)
	}
	morsels := make([]Morsel, s.Morsels[s.asker.Rank()])
	for n := range morsels {
		m, err := s.Morsel(ctx, s.asker.Rank(), n)
		if morsels[n] = m; err != nil {
			return err
		}
	}
	return s.sortMorsels(ctx, morsels, true, s.unload)
}

// refuse sends every rank an empty batch, which no rank sends otherwise.
func (s *pusher) refuse(ctx context.Context) error {
	for to := range lockstep.Rank(s.asker.Ranks()) {
		if err := s.out.SendLast(ctx, to, nil); err != nil {
			return err
		}
	}
	return nil
}

func (s *pusher) unload(ctx context.Context, l load) error {
	if l.last {
		data, _ := binary.Append(nil, binary.LittleEndian, l.count) // Both have a fixed size.
		data, _ = binary.Append(data, binary.LittleEndian, label{l.morsel, uint32(l.stay * place.Cut), true})
		if err := s.out.Send(ctx, lockstep.Rank(s.servers.Owner(l.stay*place.Cut)), data); err != nil {
			return err
		}
	}
	for i := range s.Set.Partitions {
		// Each rank begins with the next and ends with its own, so that they do not all turn to the same receiver.
		for partition := (l.stay + 1 + i) % s.Set.Partitions; l.waits(partition); {
			if err := s.push(ctx, l, partition); err != nil {
				return err
			}
		}
	}
	return nil
}

// push sends a partition's next piece. It is cut only if the job has been resumed on another number of ranks.
func (s *pusher) push(ctx context.Context, l load, partition int) error {
	var cut *[place.Cut][][]byte
	for buckets, owner := range s.servers.Owners(partition) {
		if buckets.Rows() == place.Cut {
			return s.sendPieces(ctx, owner, l, buckets, l.take(partition, s.Sizes.Compress && owner != s.asker.Rank()))
		}
		var err error
		if cut == nil {
			cut, err = s.cutPiece(l.take(partition, false))
		}
		if err == nil {
			err = s.sendPieces(ctx, owner, l, buckets, slices.Concat(cut[buckets.From%place.Cut:][:buckets.Rows()]...)...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *pusher) sendPieces(ctx context.Context, to int, l load, buckets split.BucketSpan, pieces ...[]byte) error {
	for _, piece := range pieces {
		if err := CheckSize(piece); err != nil {
			return err
		}
		end, _ := binary.Append(nil, binary.LittleEndian, label{l.morsel, uint32(buckets.From), false}) // It has a fixed size.
		if cap(piece)-len(piece) < len(end) {                                                           // append would add a quarter, which is held until the round ends.
			piece = append(make([]byte, 0, len(piece)+len(end)), piece...)
		}
		if err := s.out.Send(ctx, lockstep.Rank(to), append(piece, end...)); err != nil {
			return err
		}
	}
	return nil
}
