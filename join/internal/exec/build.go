package exec

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/join/internal/scan"
	"lockstep/join/internal/skew"
	"lockstep/join/internal/spec"
)

// partitionName is the checkpoint of what the nth build round brought.
func partitionName(n int) string { return fmt.Sprintf("partition-%d", n) }

// In a checkpoint, each frame follows 4 bytes of its length and 4 of its sender. The
// first is not rows, but the rank's count of the build rows that it read and received.
const frameHeader = 8

func savedFrame(from lockstep.Rank, data []byte) []byte {
	saved := binary.LittleEndian.AppendUint32(make([]byte, 0, frameHeader+len(data)), uint32(len(data)))
	return append(binary.LittleEndian.AppendUint32(saved, uint32(from)), data...)
}

func cutFrame(checkpoint []byte) (from lockstep.Rank, data, rest []byte) {
	end := frameHeader + int(binary.LittleEndian.Uint32(checkpoint))
	return lockstep.Rank(binary.LittleEndian.Uint32(checkpoint[4:])), checkpoint[frameHeader:end], checkpoint[end:]
}

// resume takes the place of build, and reports so, if every rank has saved the partition that this round builds.
func (s *step) resume(ctx context.Context) (bool, error) {
	checkpoint, ok, err := s.round.Resume(ctx, partitionName(s.BuildRounds))
	if !ok || err != nil {
		return false, err
	}
	if err := s.restore(ctx, s.BuildRounds-1); err != nil {
		return false, err
	}
	_, count, _ := cutFrame(checkpoint)
	s.result.Tables[skew.Build], err = lockstep.Decode[spec.RowCount](count)
	return true, cmp.Or(err, s.partition.addRound(checkpoint))
}

// build shuffles a share of the build table, and holds what it receives. If a later
// round may need those rows, the frames are its checkpoint as they came.
func (s *step) build(ctx context.Context, inputs []*scan.Input) error {
	sh := s.newShuffle(ctx, skew.Build, inputs)
	defer sh.scan.Close()
	// A rank that replays a build round only has to send. In a round that also probes it must
	// receive too, since its answers, and whether it gives the round up, depend on its build rows.
	if s.round.Replaying() && s.Phase == spec.Building {
		return sh.exchange(ctx, nil)
	}
	if err := s.restore(ctx, s.BuildRounds-1); err != nil {
		return err
	}
	p, saves, count := s.partition, s.Phase == spec.Building || s.Plan == spec.PlanLookup, &s.result.Tables[skew.Build]
	before, checkpoint := p.rows.Rows(), [][]byte{nil}
	err := sh.exchange(ctx, lockstep.EachBatch(func(from lockstep.Rank, data []byte) error {
		if p.overflowed() {
			checkpoint = nil
		} else if saves {
			checkpoint = append(checkpoint, savedFrame(from, data))
			s.savedBytes.Add(int64(frameHeader + len(data)))
		}
		return p.add(from, data)
	}))
	if err != nil {
		return err
	}
	if p.overflowed() {
		s.result.Overflow = spec.Overflow{Footprint: p.footprint, Memory: s.round.Memory(), Lines: p.weights.lines(s.routes, s.round.Ranks(), p.room)}
		return nil
	}
	count.Received = int64(p.rows.Rows() - before)
	if checkpoint[0] = savedFrame(0, lockstep.Encode(count)); saves {
		s.round.Milestone(partitionName(s.BuildRounds), checkpoint...)
	}
	p.endRound()
	s.mark(spec.Built)
	return nil
}

// restore loads what this incarnation missed of the first n build rounds.
func (s *step) restore(ctx context.Context, n int) error {
	if s.partition == nil {
		s.partition = newPartition(&s.Job, s.tables[skew.Build], s.columns.heldColumns, s.round.Ranks(), s.round.Memory())
	}
	p := s.partition
	missed := make([][]byte, n-p.rounds)
	loads, ctx := errgroup.WithContext(ctx)
	for i := range missed {
		s.result.Loaded = true
		loads.Go(func() (err error) {
			missed[i], err = s.round.Load(ctx, partitionName(p.rounds+1+i))
			return err
		})
	}
	if err := loads.Wait(); err != nil {
		return err
	}
	for _, checkpoint := range missed {
		if err := p.addRound(checkpoint); err != nil {
			return err
		}
	}
	if p.overflowed() { // The job has been resumed with less memory.
		return lockstep.Fatal(s.Job.PartitionError(p.footprint, s.round.Memory()))
	}
	return nil
}

// addRound adds the rows of a checkpoint.
func (p *partition) addRound(checkpoint []byte) (err error) {
	for _, _, rest := cutFrame(checkpoint); len(rest) > 0 && err == nil; {
		from, data, after := cutFrame(rest)
		rest, err = after, p.add(from, data)
	}
	p.endRound()
	return err
}

// readyPartition makes the partition fit for probing.
func (s *step) readyPartition(ctx context.Context) error {
	if err := s.restore(ctx, s.BuildRounds); err != nil || s.partition.groups != nil {
		return err
	}
	if err := s.partition.group(s.Job.Unpaired(skew.Probe).Any()); err != nil {
		return err
	}
	if !s.Probed || s.share.Decided || s.round.Replaying() {
		return nil
	}
	saved, err := s.round.Load(ctx, flagsName)
	if err == nil {
		s.partition.addFlags(saved)
	}
	return err
}
