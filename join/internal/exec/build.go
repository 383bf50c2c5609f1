package exec

import (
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

// In a checkpoint, each frame follows 4 bytes of its length and 4 of its sender.
const frameHeader = 8

// build shuffles a share of the build table, if the round has one, and holds what it receives.
func (s *step) build(ctx context.Context, inputs []*scan.Input) error {
	if !s.Phase.Reads(skew.Build) {
		return nil
	}
	sh := s.newShuffle(ctx, skew.Build, inputs)
	defer sh.scan.Close()
	// A rank that replays a build round only has to send. In a round that also probes it must
	// receive too, since its answers, and whether it gives the round up, depend on its build rows.
	if s.round.Replaying() && s.Phase == spec.Building {
		return sh.exchange(ctx, nil)
	}
	return sh.exchange(ctx, s.collect)
}

// collect receives build rows. If a later round may need them, the frames are its
// checkpoint as they came.
func (s *step) collect(ctx context.Context, in *lockstep.Receiver) error {
	if err := s.restore(ctx, s.BuildRounds-1); err != nil {
		return err
	}
	p, saves := s.partition, s.Phase == spec.Building || s.Plan == spec.PlanLookup
	before := p.rows.Rows()
	var checkpoint [][]byte
	err := lockstep.EachBatch(func(from lockstep.Rank, data []byte) error {
		if p.overflowed() {
			checkpoint = nil
		} else if saves {
			saved := binary.LittleEndian.AppendUint32(make([]byte, 0, frameHeader+len(data)), uint32(len(data)))
			checkpoint = append(checkpoint, append(binary.LittleEndian.AppendUint32(saved, uint32(from)), data...))
			s.savedBytes.Add(int64(frameHeader + len(data)))
		}
		return p.add(from, data)
	})(ctx, in)
	if err != nil {
		return err
	}
	if p.overflowed() {
		s.result.Overflow = spec.Overflow{Footprint: p.footprint, Memory: s.round.Memory(), Lines: p.weights.lines(s.routes, s.round.Ranks(), p.room)}
		return nil
	}
	s.result.Tables[skew.Build].Received = int64(p.rows.Rows() - before)
	if saves {
		s.round.SaveLarge(partitionName(s.BuildRounds), checkpoint...)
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
	for _, rest := range missed {
		for len(rest) > 0 {
			end, sender := frameHeader+int(binary.LittleEndian.Uint32(rest)), binary.LittleEndian.Uint32(rest[4:])
			if err := p.add(lockstep.Rank(sender), rest[frameHeader:end]); err != nil {
				return err
			}
			rest = rest[end:]
		}
		p.endRound()
	}
	if p.overflowed() { // The job has been resumed with less memory.
		return lockstep.Fatal(s.Job.PartitionError(p.footprint, s.round.Memory()))
	}
	return nil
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
