package shuffle

import (
	"context"
	"encoding/binary"
	"slices"

	"lockstep"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// A label follows each piece in an all-to-all.
type label struct {
	Morsel int64  // its first row
	Bucket uint32 // the first that the piece is for
	// Counted says that it follows a Count instead. That of the morsel's rows goes to the first bucket of its own partition.
	Counted bool
	// Tagged says that it follows the sum of the tags of all the sender's morsels.
	Tagged bool
}

// AllToAll takes the place of Start and Fetch if the exchange is through the store, where a request would cost two objects.
// Every rank calls it. It reads its own morsels, and sends each bucket's rows to its owner, the same bytes in every attempt.
//
// each is as for Fetch, and is also told which range of servers.Owned the piece is for, by its first bucket.
// The counts are by bucket, as Fetch would give them. If any rank has refused before, all get ErrRefused.
func (f *Filling) AllToAll(ctx context.Context, r *lockstep.Round, servers place.Servers, each func(bucket int, morsel int64, piece []byte) error) (map[int]Count, error) {
	s := &pusher{Filling: f, servers: servers}
	givenUp, counts, tags := f.refused.Load(), map[int]Count{}, uint64(0)
	receive := lockstep.EachBatch(func(_ lockstep.Rank, data []byte) error {
		if givenUp = givenUp || len(data) == 0; givenUp {
			return nil
		}
		var l label
		end := max(len(data)-binary.Size(l), 0)
		if _, err := binary.Decode(data[end:], binary.LittleEndian, &l); err != nil {
			return errMalformed
		}
		if l.Tagged {
			tags += binary.LittleEndian.Uint64(data)
			return nil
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
	} else if err == nil && tags != f.Tags && !r.Replaying() {
		err = errOtherMorsels
	}
	return counts, err
}

// A pusher is the sending side of an all-to-all.
type pusher struct {
	*Filling
	servers place.Servers
	out     *lockstep.Sender
	// ended counts the morsels that it has sent, and tags adds up theirs.
	ended int
	tags  uint64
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
	err := s.sortMorsels(ctx, morsels, true, s.unload)
	data, _ := binary.Append(binary.LittleEndian.AppendUint64(nil, s.tags), binary.LittleEndian, label{Tagged: true}) // It has a fixed size.
	for to := 0; to < s.asker.Ranks() && len(morsels) > 0 && err == nil; to++ {
		err = out.Send(ctx, lockstep.Rank(to), data)
	}
	return err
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

// sendCounts ends a morsel.
func (s *pusher) sendCounts(ctx context.Context, l load) error {
	s.ended, s.tags = s.ended+1, s.tags+plan.Tag(s.asker.Rank(), s.ended, l.morsel)
	for bucket := range s.Set.Partitions * place.Cut {
		var count Count
		if bucket == l.stay*place.Cut {
			count = l.count
		}
		if count.KeyBalance += l.bareSums.of(bucket/place.Cut, 1<<(bucket%place.Cut)); count == (Count{}) {
			continue
		}
		data, _ := binary.Append(nil, binary.LittleEndian, count) // Both have a fixed size.
		data, _ = binary.Append(data, binary.LittleEndian, label{Bucket: uint32(bucket), Counted: true})
		if err := s.out.Send(ctx, lockstep.Rank(s.servers.Owner(bucket)), data); err != nil {
			return err
		}
	}
	return nil
}

func (s *pusher) unload(ctx context.Context, l load) error {
	if l.last {
		if err := s.sendCounts(ctx, l); err != nil {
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
		end, _ := binary.Append(nil, binary.LittleEndian, label{Morsel: l.morsel.From, Bucket: uint32(buckets.From)}) // It has a fixed size.
		if cap(piece)-len(piece) < len(end) {                                                                         // append would add a quarter, which is held until the round ends.
			piece = append(make([]byte, 0, len(piece)+len(end)), piece...)
		}
		if err := s.out.Send(ctx, lockstep.Rank(to), append(piece, end...)); err != nil {
			return err
		}
	}
	return nil
}
