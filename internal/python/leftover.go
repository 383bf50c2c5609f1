package python

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"lockstep"
	"lockstep/internal/worker"
)

// A leftover is a thread or a process that is no daemon, and was still at work when its round
// stopped waiting for it (_leftovers.py). Python would wait for it at its exit, and nothing shows
// what it had yet to do. So a job cannot end while there is one, and if one is lost, its step runs again.

// The states with these names each name a rank's leftover, or are empty: one that a next step
// cannot do without, and one that keeps the job from ending.
const leftoverName, unendedName = "leftover", "unended"

// waiting is the Common of a round with no step, which waits for the leftovers of the last.
// Only rank 0 knows that its step is the last, so the others may not have waited for long.
const waiting = "wait"

const leftoverAdvice = "join it before the step returns, or make it a daemon if its work may be dropped"

func endsWithLeftover(rank int, name string) error {
	return fmt.Errorf("the last step has returned, but %s of rank %d has not ended, and was waited for as long as --hang-timeout allows: %s", name, rank, leftoverAdvice)
}

func (s *session) saveLeftover(ctx context.Context, state string, name []byte) error {
	if s.Replaying() {
		return nil
	}
	earlier, err := s.Load(ctx, state)
	if err == nil && (len(earlier) == 0) != (len(name) == 0) { // So the state stays that of the first round that left one.
		s.Save(state, name)
	}
	return err
}

// checkNoLeftoverWasLost comes before a rank gets a new child.
func checkNoLeftoverWasLost(ctx context.Context, r *lockstep.Round) error {
	state := leftoverName
	if string(r.Common()) == waiting {
		state = unendedName
	}
	name, err := r.Load(ctx, state)
	if err != nil || len(name) == 0 {
		return err
	}
	return &worker.Outdated{Name: state, Reason: fmt.Sprintf(
		"rank %d has lost its Python process, in which that round had left %s at work: %s", r.Rank(), name, leftoverAdvice)}
}

// A thread that waits on a queue is no leftover, since a new child may start it again, or never need it.
// The first of these states has the names of such queues, and the second the number of the first round that left one.
const queuesName, firstQueueName = "queues", "first queue"

// checkQueues saves the names of further queues. If one has lost its thread and holds a task, the job goes back.
// It does so only once: the task may be a request to stop, and a job whose workers never last must still end.
func (s *session) checkQueues(ctx context.Context, further, unserved string) error {
	if unserved != "" && !s.Replaying() {
		saved, err := s.Load(ctx, firstQueueName)
		if err != nil {
			return err
		}
		if first, _ := strconv.Atoi(string(saved)); first > 0 && !worker.HasGoneBack(ctx, first) {
			return &worker.Outdated{Name: firstQueueName, Reason: fmt.Sprintf(
				"rank %d has lost its Python process, with the thread that waited on the queue %s, which now holds a task", s.Rank(), unserved)}
		}
	}
	if further != "" {
		if len(s.child.queues) == 0 {
			s.Save(firstQueueName, []byte(strconv.Itoa(s.Number())))
		}
		s.child.queues = append(s.child.queues, strings.Fields(further)...)
		s.Save(queuesName, []byte(strings.Join(s.child.queues, " ")))
	}
	return nil
}
