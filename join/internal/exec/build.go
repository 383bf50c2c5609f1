package exec

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/skew"
	"lockstep/join/internal/spec"
)

// partitionName is the checkpoint of what the nth build round brought.
func partitionName(n int) string { return fmt.Sprintf("partition-%d", n) }

// In a checkpoint, each frame follows 4 bytes of its length and 4 of its sender. The
// first is not rows, but the rank's result as far as the build goes.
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
	_, result, _ := cutFrame(checkpoint)
	if s.result, err = lockstep.Decode[spec.Result](result); err != nil || s.Phase == spec.Building {
		return true, err
	}
	return true, s.holdPartition().addRound(checkpoint)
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
	p, saves, count := s.holdPartition(), s.Phase == spec.Building || s.Plan == spec.PlanLookup, &s.result.Tables[skew.Build]
	// Only probing needs the rows of earlier rounds. A new worker, which may not live to probe, goes on from their size.
	if p.rounds < s.BuildRounds-1 {
		s.partition, p.footprint = nil, s.share.Footprint
	}
	before, checkpoint := p.rows.Rows(), [][]byte{nil}
	// Every new worker loads the checkpoint, so on a slow link it is compressed even if the shuffle is not.
	compresses := saves && !s.Sizes.Compress && spec.IsSlowLink(s.round.LinkRate())
	limit := s.Job.BuildRoom(s.round.Ranks(), s.round.Memory())
	var packer columnar.Packer
	err := sh.exchange(ctx, lockstep.EachBatch(func(from lockstep.Rank, data []byte) (err error) {
		if compresses {
			if data, err = p.compress(&packer, data); err != nil {
				return err
			}
		}
		if p.overflowed() {
			checkpoint = nil
		} else if saves {
			checkpoint = append(checkpoint, savedFrame(from, data))
			s.savedBytes.Add(int64(frameHeader + len(data)))
		}
		return p.add(from, data, limit)
	}))
	if err != nil {
		return err
	}
	if footprint := p.footprint; p.overflowed() {
		err := s.load(ctx, p, s.BuildRounds-1) // to weigh those rows too
		s.result.Overflow = spec.Overflow{Footprint: footprint, Memory: s.round.Memory(), Lines: p.weights.lines(s.routes, s.round.Ranks(), p.room)}
		return err
	}
	if s.Weighs {
		s.result.Overflow.Lines = p.weigh().lines(s.routes, s.round.Ranks(), p.room)
	}
	count.Received, s.result.Footprint = int64(p.rows.Rows()-before), p.footprint
	if checkpoint[0] = savedFrame(0, lockstep.Encode(spec.Result{Tables: [2]spec.RowCount{skew.Build: *count}, Footprint: p.footprint})); saves {
		s.round.Milestone(partitionName(s.BuildRounds), checkpoint...)
	}
	p.endRound()
	s.mark(spec.Built)
	return nil
}

// holdPartition returns the worker's partition, which is empty if it had none.
func (s *step) holdPartition() *partition {
	if s.partition == nil {
		s.partition = newPartition(&s.Job, s.tables[skew.Build], s.columns.heldColumns, s.round.Ranks(), s.round.Memory())
	}
	return s.partition
}

// load adds what p lacks of the first n build rounds. Side by side, they would share a slow link unevenly.
func (s *step) load(ctx context.Context, p *partition, n int) error {
	for p.rounds < n {
		checkpoint, err := s.round.Load(ctx, partitionName(p.rounds+1))
		if err == nil {
			err = p.addRound(checkpoint)
		}
		if err != nil {
			return err
		}
		s.result.Loading = time.Since(s.began)
	}
	return nil
}

// addRound adds the rows of a checkpoint.
func (p *partition) addRound(checkpoint []byte) (err error) {
	for _, _, rest := cutFrame(checkpoint); len(rest) > 0 && err == nil; {
		from, data, after := cutFrame(rest)
		rest, err = after, p.add(from, data, p.room)
	}
	p.endRound()
	return err
}

// readyPartition makes the partition fit for probing.
func (s *step) readyPartition(ctx context.Context) error {
	p := s.holdPartition()
	if err := s.load(ctx, p, s.BuildRounds); err != nil || p.groups != nil {
		return err
	}
	if p.overflowed() { // The job has been resumed with less memory.
		return lockstep.Fatal(s.Job.PartitionError(p.footprint, s.round.Memory()))
	}
	if err := p.group(s.Job.Unpaired(skew.Probe).Any()); err != nil {
		return err
	}
	if !s.Probed || s.share.Decided || s.round.Replaying() {
		return nil
	}
	saved, err := s.round.Load(ctx, flagsName)
	if err == nil {
		p.addFlags(saved)
	}
	return err
}
