package lockstep

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"time"

	"lockstep/internal/build"
	"lockstep/internal/location"
	"lockstep/internal/platform/role"
	"lockstep/internal/platform/submit"
	"lockstep/internal/proto/control"
	"lockstep/internal/report"
	"lockstep/store"
)

// Serve must come first in the main function, or the TestMain, of an executable
// that calls [Run] on any platform but [InProcess]. A job starts that same
// executable as its coordinator and its services, and a function runs it as its workers.
// In those processes Serve plays the part, with these programs, and never returns. In any other
// it returns at once. For the platforms of package lab, call [lockstep/lab.Serve] instead.
//
// It takes the first arguments worker, coordinator, rendezvous and relay for its own.
func Serve(programs ...Program) {
	if !role.Requested(os.Args[1:]) {
		return
	}
	adapted := make([]role.Program, len(programs))
	for i, p := range programs {
		programs[i] = p.attached()
		adapted[i] = programs[i].adapt()
	}
	if slices.Equal(os.Args[1:], build.Question) {
		replyToSubmitter(programs)
	}
	os.Exit(role.Main(os.Args[1:], adapted, ownBuild(programs)))
}

func replyToSubmitter(programs []Program) {
	replies := *os.Stdout
	err := build.Reply(os.Stdin, &replies, unasked(programs), func(q question) reply {
		*os.Stdout = *os.Stderr // There goes what a program prints, in every process.
		return q.answer(programs)
	})
	if *os.Stdout = replies; err != nil {
		fmt.Fprintln(os.Stderr, "lockstep: the submitter's question is not understood:", err)
		os.Exit(1)
	}
}

// Main is the whole main function of an executable that leaves starting its jobs
// to the command `lockstep run`. It does not return.
func Main(programs ...Program) {
	Serve(programs...)
	fmt.Fprintf(os.Stderr, "This is a Lockstep program. Start it with: lockstep run %s --workers N --out URL\n", os.Args[0])
	os.Exit(2)
}

// A submitter may know its program only by an executable, as `lockstep run` does. It then submits a stand-in,
// whose functions start that executable and have it call the real ones. So [Run] treats both kinds of job alike.

// A question asks an executable to call a Function of a Program or, if that is empty, to describe the program.
type question struct {
	Program, Function string
	Saved             Saved
	Access            store.Access
	// Patience is how long an outage of the store is waited out.
	Patience time.Duration
	// EveryRanks asks a Forecast about each number of ranks up to that of Saved.
	EveryRanks bool
}

// A reply has the fields that its question is about.
type reply struct {
	Program   *outline
	Inputs    []Input
	Spellings [][]byte
	Forecasts map[int]forecastReply
	Err       *repliedError
	// Unasked is set instead if no question has reached the executable. It has all of its programs.
	Unasked []outline
}

// An outline is what a submitter needs of a program's fields.
type outline struct {
	Name, Version                                       string
	Elastic, Inputs, Pinned, Forecast, Check, Spellings bool
}

func (p Program) outline() outline {
	return outline{p.Name, p.Version, p.Elastic, p.Inputs != nil, p.isPinned(), p.Forecast != nil, p.Check != nil, p.Spellings != nil}
}

func unasked(programs []Program) (r reply) {
	for _, p := range programs {
		r.Unasked = append(r.Unasked, p.outline())
	}
	return r
}

type forecastReply struct {
	Work  Work
	Notes []byte // as JSON
	Err   *repliedError
}

// A repliedError is an error with what decides whether it refuses or fails a job.
type repliedError struct {
	Text     string
	Recovery *control.RecoveryAction
	MayPass  bool
}

func replyWith(err error) *repliedError {
	if err == nil {
		return nil
	}
	e := &repliedError{Text: err.Error(), MayPass: control.MayPass(err)}
	if f, ok := errors.AsType[*control.Failure](err); ok {
		e.Recovery = &f.Recovery
	}
	return e
}

func (e *repliedError) Error() string { return e.Text }

func (e *repliedError) Unwrap() (causes []error) {
	if e.Recovery != nil {
		causes = append(causes, &control.Failure{Recovery: *e.Recovery, Reason: e.Text})
	}
	if e.MayPass {
		causes = append(causes, store.ErrUnavailable)
	}
	return causes
}

// withStore gives a submitter's context its client. A forecast reads as many footers as a coordinator does.
func withStore(ctx context.Context, access store.Access) context.Context {
	client := store.NewClient(store.Limits{Connections: role.CoordinatorConnections})
	client.SetAccess(access)
	return store.WithClient(ctx, client)
}

// answer is the executable's side.
func (q question) answer(programs []Program) (r reply) {
	i := slices.IndexFunc(programs, func(p Program) bool { return p.Name == q.Program || q.Program == "" && len(programs) == 1 })
	if i < 0 {
		return r
	}
	var err error
	switch p, ctx := programs[i], store.WithPatience(withStore(context.Background(), q.Access), q.Patience); q.Function {
	case "Inputs":
		r.Inputs, _, err = p.Inputs(location.WithOwn(ctx, q.Saved.Out), q.Saved.Args)
	case "Forecast":
		r.Forecasts, err = q.forecasts(ctx, p)
	case "Check":
		err = p.Check(ctx, &q.Saved)
	case "Spellings":
		for spelling := range p.Spellings(q.Saved.Args) {
			r.Spellings = append(r.Spellings, slices.Clone(spelling))
		}
	default:
		r.Program = new(p.outline())
	}
	r.Err = replyWith(err)
	return r
}

func (q question) forecasts(ctx context.Context, p Program) (map[int]forecastReply, error) {
	least, most := q.Saved.Ranks, q.Saved.Ranks
	if q.EveryRanks {
		least = 1
	}
	forecast, err := p.Forecast(ctx, &q.Saved)
	if err != nil {
		return nil, err
	}
	all := map[int]forecastReply{}
	for ranks := least; ranks <= most; ranks++ {
		var f forecastReply
		work, err := forecast(ranks)
		var notes report.Notes
		if err == nil {
			f.Work = *work
			notes, err = report.NotesOf(work.Notes)
		}
		if err == nil {
			f.Notes, err = json.Marshal(notes)
		}
		f.Work.Notes, f.Err = nil, replyWith(err)
		all[ranks] = f
	}
	return all, nil
}

// ask returns the reply of the job's executable, or the error in that.
func (s *submission) ask(ctx context.Context, q question) (reply, error) {
	var r reply
	if err := build.Ask(ctx, s.Executable, q, &r, s.progress.Log); err != nil {
		return r, Fatal(fmt.Errorf("%s was asked about its program, which it must give to lockstep.Main or lockstep.Serve: %w", s.Executable, err))
	}
	if r.Err != nil {
		return r, r.Err
	}
	return r, nil
}

// standIn returns the job's program, with whatever it lacks of the one in the job's executable.
func (s submission) standIn(ctx context.Context) (Program, error) {
	p := s.Program
	about := question{Program: p.Name, Access: s.access(), Patience: s.config().WithDefaults().RoundTimeout, EveryRanks: s.Workers == 0}
	call := func(ctx context.Context, function string, saved *Saved) (reply, error) {
		q := about
		q.Function, q.Saved = function, *saved
		return s.ask(ctx, q)
	}
	// Run looks for a finished job even if ctx has ended, and these calls have no other context.
	callLate := func(function string, args []byte) (reply, error) {
		late, cancel := context.WithTimeout(context.WithoutCancel(ctx), about.Patience)
		defer cancel()
		defer context.AfterFunc(ctx, func() { time.AfterFunc(submit.LookTimeout, cancel) })()
		return call(late, function, &Saved{Args: args})
	}
	described, err := callLate("", nil)
	if slices.ContainsFunc(described.Unasked, func(o outline) bool { return len(s.Args) > 0 || o.Check && (p.Name == "" || p.Name == o.Name) }) {
		return p, Refuse(fmt.Errorf("%s does not pass its standard input on to the program, which needs that for its arguments and its Check: "+
			`start the program with exec, with docker run -i, or in the background with: exec 3<&0; program "$@" <&3 &`, s.Executable))
	}
	if errors.Is(err, build.ErrOlder) {
		return p, Refuse(fmt.Errorf("cannot run %s: %w. Build it again with this one, or run it with its own", s.Executable, build.ErrOlder))
	}
	theirs := described.Program
	if errors.Is(err, build.ErrNoReply) || err == nil && theirs == nil {
		return p, nil // Starting the job will show what is wrong.
	} else if err != nil {
		return p, err
	}
	p.Name, p.Version, p.Elastic, p.standsForPinned = theirs.Name, theirs.Version, theirs.Elastic, theirs.Pinned
	p.Step = func(context.Context, *Round) error { return errors.New("the step is only in the job's executable") }
	if p.Inputs == nil && theirs.Inputs {
		p.Inputs = func(ctx context.Context, args []byte) ([]Input, any, error) {
			r, err := call(ctx, "Inputs", &Saved{Args: args, Out: location.Own(ctx)})
			return r.Inputs, nil, err
		}
	}
	if p.Forecast == nil && theirs.Forecast {
		p.Forecast = func(ctx context.Context, saved *Saved) (Forecast, error) {
			r, err := call(ctx, "Forecast", saved)
			return r.forecast, err
		}
	}
	if own := p.Check; theirs.Check {
		p.Check = func(ctx context.Context, saved *Saved) error {
			if _, err := call(ctx, "Check", saved); err != nil || own == nil {
				return err
			}
			return own(ctx, saved)
		}
	}
	if p.Spellings == nil && theirs.Spellings {
		p.Spellings = func(args []byte) iter.Seq[[]byte] {
			r, err := callLate("Spellings", args)
			if err != nil { // With no spellings, an earlier job counts as another.
				s.progress.Log(err.Error())
			}
			return slices.Values(r.Spellings)
		}
	}
	return p, nil
}

func (r reply) forecast(ranks int) (*Work, error) {
	f, asked := r.Forecasts[ranks]
	switch {
	case !asked:
		return nil, fmt.Errorf("the program has no forecast for %d ranks", ranks)
	case f.Err != nil:
		return nil, f.Err
	}
	err := json.Unmarshal(f.Notes, (*report.Notes)(&f.Work.Notes))
	return &f.Work, err
}
