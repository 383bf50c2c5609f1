// Command mutants breaks each promise on purpose, and checks that a test
// notices. It changes no file: the go command is given an overlay.
// An argument chooses the mutants whose descriptions match it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

type mutant struct {
	promise        int
	what           string
	file, old, new string
	packages       string
}

const (
	machines = "./internal/coordinator/... ./internal/exchange ./internal/sim"
	rounds   = "internal/coordinator/machine/rounds.go"
	ranks    = "internal/coordinator/machine/ranks.go"
	begin    = "internal/location/begin.go"
	publish  = "internal/location/publish.go"
	location = "./internal/location -timeout 1h" // On a busy machine, the usual timeout would pass for a catch.
	deal     = "internal/engine/schedule/round.go"
	hearing  = "internal/engine/op/lookup/hearing.go"
	batch    = "internal/engine/run/batch.go"
	take     = "internal/engine/schedule/take.go"
	schedule = "./internal/engine/schedule"
	fill     = "internal/engine/run/fill.go"
	running  = "./internal/engine/run -run TestLostFlags|MadeAgain|OpenPass"
	dealt    = "./internal/engine -run TestOthersFinish|TestMatchFlags"
	api      = "-C test ./api -run "
	admit    = "internal/exchange/machine.go"
	flags    = "internal/engine/bucket/flags.go"
	sorter   = "internal/engine/op/shuffle/sort.go"
	answered = "internal/engine/op/pair/answered.go"
	stream   = "internal/engine/op/lookup/stream.go"
	wave     = "internal/engine/op/lookup/wave.go"
	serve    = "internal/engine/op/lookup/serve.go"
	// These have second servers, pages and kept answers on every run, and no match flags. The lookup must fail before it gives a wrong row.
	asking = "./internal/engine/op/lookup -run TestAnswersAndFlags.*/without_flags"
	// These jobs are aimed at no bug. Some must fail or recover, and none may commit wrong rows.
	drawn     = "-C test ./pairs -parallel=16"
	manyDrawn = drawn + " -seeds=2000 -failfast -timeout=1h"
)

// The code that asks a second server, and two bugs for it.
const (
	marshalPart = "keys, _ := s.keys.Marshal(nil, byPart[i], everything)\n"
	swapTwo     = "if n := byPart[i]; len(n) > 2 { n[1], n[2] = n[2], n[1] }\n"
	dropLast    = "byPart[i] = byPart[i][:max(len(byPart[i])-1, 0)]\n"
)

// otherKeys are those of any morsel but the right one.
const otherKeys = "Keys: func() *key.Keys { for span, keys := range asked { if span != m.Span { return keys } }; return asked[m.Span] }()"

var mutants = []mutant{
	{1, "skip the conservation check", rounds, "if sent != received {", "if false {", machines},
	{1, "trust a replacement's stream", "internal/exchange/receiver.go", "case mix(s.digest, sum) != d.Digest:", "case false:", machines},
	{1, "take a batch twice", "internal/exchange/receiver.go", "case d.Seq < s.accepted:", "case false:", machines},
	{1, "leave out a file that was not closed", "internal/worker/file.go", `err = errors.New("the step left an output file open")`, "", api + "TestErrorsEndAJobInBoundedTime"},
	{1, "commit without covering the input", "internal/engine/planner/steps.go", "p.mustRead() && err != nil", "false && err != nil", "./internal/engine/planner"},
	{1, "count a morsel twice", take, "	probe.remove(rows)\n", "", schedule},
	{1, "keep seals that overlap", "internal/engine/schedule/cover.go", "if !units.Meets(s.Units) {", "if !units.Covers(s.Units) {", schedule},
	{1, "count rows that were built and not saved", take, "len(s.Where) > 0 || !needed.Meets(s.Units)", "len(s.Where) > 0 || needed != nil", schedule},
	{1, "go on with a file after a dealt morsel", batch, "return b.own && b.wantsAny(o, task+1)", "return b.wantsAny(o, task+1)", drawn + " -failfast"},
	{1, "hear a morsel without the one whose keys it leaves out", hearing, "if q.Before.Rows() > 0 && !r.morsels[q.Before] {", "if false {", "./internal/engine/op/lookup"},
	{1, "decide a copy without its saved flags", "internal/engine/bucket/server.go", "return s.loadFlags(ctx, h, share)", "return s.loadFlags(ctx, h, &plan.Share{Saved: share.Saved})", "./internal/engine -run TestSecondServersFinish"},
	{1, "give a bucket a pass twice", deal, "work.ID, work.Buckets = pass.ID, pass.Lacking", "work.ID, work.Buckets = pass.ID, plan.Below(d.Set.Buckets)", schedule},
	{1, "take keys that were not heard for heard", hearing, "return positions, h.lacking == 0", "return plan.Below(1 << 40), true", "./internal/engine/op/lookup"},
	{1, "lose the match flags of a dead server", take, "set.lack(set.Undecided.Without(flagged), t.scanned)", "", schedule},
	{1, "lose the match flags that a second server set", take, "; len(lacks) > 0 {", "; false {", schedule},
	{1, "lose the saved match flags", flags, "t.Matched.Set(numbers...)", "", dealt},
	{1, "set match flags that were not saved", flags, "flags[bucket][bit/8]>>(bit%8)&1 != 0", "flags[bucket][bit/8] != 0", dealt},
	{1, "tell the keys of another morsel", fill, "Keys: asked[m.Span]", otherKeys, running},
	{1, "end batches by the worker's memory", fill, "plan.PageBytes(z.PlannedFor, planned)", "l.PageBytes / planned", running},
	{1, "send one row twice and another not at all", sorter, "s.outbox.rows.Add(b, rows, s.to)",
		"wrong := slices.Clone(rows)\nif len(wrong) > 1 { wrong[0] = wrong[1] }\ns.outbox.rows.Add(b, wrong, s.to)", running},
	{1, "lookup: swap two keys' numbers when second servers are asked", stream, marshalPart, marshalPart + swapTwo, asking},
	{1, "lookup: drop the last key of each part of a page that is asked again", stream, marshalPart, dropLast + marshalPart, asking},
	{1, "lookup: drop the last key that a page had no room for", stream, "a.numbers[a.Done:]...)", "a.numbers[a.Done:max(int(a.Done), len(a.numbers)-1)]...)", asking},
	{1, "lookup: ask the second server of other buckets", stream, "partOf[b%place.Cut] = i", "partOf[b%place.Cut] = (i + 1) % len(parts)", asking},
	{1, "lookup: begin a page one row early", stream, "= a.Rows\n", "= a.Rows - 1\n", asking},
	{1, "lookup: keep another key's answer", "internal/engine/op/lookup/again.go", "\trows := 0\n",
		"earlier[1], earlier[2] = earlier[2], earlier[1]\nrows := 0\n", asking},
	{1, "lookup: give two rows each other's keys", wave, "Add(numbers[:0], &keys)\n", "Add(numbers[:0], &keys)\nnumbers[1], numbers[2] = numbers[2], numbers[1]\n", asking},
	{1, "lookup: leave a row out of a page", serve, "\tn, size := a.fit(found.Rows)",
		"if found.Len() > 9 && found.Places[0] != found.Places[1] { found = found.Slice(1, found.Len()) }\nn, size := a.fit(found.Rows)", asking},
	{1, "drawn: swap two keys' numbers when second servers are asked", stream, marshalPart, marshalPart + swapTwo, drawn},
	{1, "drawn: drop the last key of each part of a page that is asked again", stream, marshalPart, dropLast + marshalPart, drawn},
	{1, "drawn: tell the keys of another morsel", fill, "Keys: asked[m.Span]", otherKeys, manyDrawn},
	{1, "drawn: end batches by the worker's memory", fill, "plan.PageBytes(z.PlannedFor, planned)", "l.PageBytes / planned", manyDrawn},
	{1, "drawn: take keys that were not heard for heard", hearing, "return positions, h.lacking == 0", "return plan.Below(1 << 40), true", drawn},
	{1, "drawn: lose one saved flag", flags, "t.Matched.Set(numbers...)", "t.Matched.Set(numbers[min(len(numbers), 1):]...)", drawn},
	{1, "drawn: set one flag that was not saved", flags, "flags[bucket][bit/8]>>(bit%8)&1 != 0", "(bit+bucket == 0 || flags[bucket][bit/8]>>(bit%8)&1 != 0)", drawn},
	{1, "drawn: lose one key that is told", sorter, "s.outbox.addKey(to, s.bare)", "if row != 9 { s.outbox.addKey(to, s.bare) }", drawn},
	{1, "drawn: hear one key for another", serve, "a.numbers = t.Keys.Find(",
		"if l.flags && q.Offset == 0 && q.End > 0 && from == 1 { a.keys.Hashes[0]++ }\na.numbers = t.Keys.Find(", drawn},
	{1, "drawn: route a row nowhere behind a filter", sorter, "s.count.Keyed++\n", "s.count.Keyed++\nif row == 0 { continue }\n", drawn},
	{1, "drawn: route a row twice behind a filter", sorter, "\trejected := s.keys.Rejected\n",
		"rejected := s.keys.Rejected\nif !s.keys.Null[0] { s.rows, s.to = append(s.rows, 0), append(s.to, s.owners[0]) }\n", drawn},
	{1, "drawn: lose a row when a filter is read again", "internal/engine/op/stream/stream.go", "\tif len(o.rows) == b.Rows() {",
		"o.rows = o.rows[:max(len(o.rows)-1, 0)]\nif len(o.rows) == b.Rows() {", drawn},
	{1, "drawn: join a row twice behind a filter", answered, "return j.match(ctx, b, a.partners, a.keyOf[b.Offset:][:b.Rows()])",
		"_ = j.match(ctx, b, a.partners, a.keyOf[b.Offset:][:min(b.Rows(), 1)])\nreturn j.match(ctx, b, a.partners, a.keyOf[b.Offset:][:b.Rows()])", drawn},
	{1, "decide before the last probe rows", deal, "d.tell() && p.Planned.Final", "d.tell()", dealt},
	{1, "decide while rows are left", deal, "slices.Equal(d.Planned.Slices[side], t.Splits)", "slices.Equal(d.Planned.Slices[side][:min(len(d.Planned.Slices[side]), 1)], t.Splits[:1])", schedule},
	{1, "give left rows out to nobody", "internal/engine/schedule/table.go", "append(make([]split.Span, ranks), parts[owned:]...)", "make([]split.Span, ranks)", schedule},
	{1, "publish files without reading the claim", "internal/location/inventory.go", "checking.Go(func() error { return o.Check(ctx) })", "", location},
	{1, "publish files that no later job can find", publish, "case listable:", "case listable || true:", location},
	{1, "read the claim only before the inventory", "internal/location/inventory.go", "cmp.Or(v.owner.checkInCharge(ctx, log), checking.Wait())", "checking.Wait()", location},
	{1, "publish _SUCCESS without reading the claim", publish, "if err = o.checkInCharge(ctx, log); err == nil {", "if err == nil {", location},
	{1, "leave _SUCCESS in an emptied location", publish, "err = o.confirm(ctx)", "", location},
	{1, "overwrite without reading the claim", "internal/location/remove.go", "return o.checkInCharge(ctx, log)", "return nil", location},
	{1, "leave the fences of earlier removals open", publish, "g.Go(func() error { return o.Store.CloseFences(ctx) })", "", location},
	{1, "publish _SUCCESS without reading the log", publish, "o.checkInCharge(ctx, log); err == nil {", "o.Check(ctx); err == nil {", location},
	{1, "leave withdrawn uploads", "internal/location/withdraw.go", "append(uploads, successes...)", "append(uploads, successes...)[:0]", location},
	{1, "leave a withdrawn _SUCCESS", "internal/location/withdraw.go", "c.outdated(log)", "false", location},
	{1, "leave an old job's uploads", begin, "}\n\treturn o.Store.Discard(ctx, uploads)\n}\n\n// discardSpared", "}\n\treturn nil\n}\n\n// discardSpared", location},
	{1, "leave an overwritten job's files", publish, "o.discardSpared(ctx)", "ctx.Err()", location},
	{1, "regain a location that another job has used", "internal/location/refused.go", "verdict = gaveWay", "verdict = regained", location},
	{1, "destroy uploads without reading the claim", begin, "if err := check(ctx); err != nil {", "if err := ctx.Err(); err != nil {", location},
	{2, "skip the sync of a file", "store/internal/dirstore/directory.go", "TotalSize(parts))\n\treturn f.Sync()", "TotalSize(parts))\n\treturn nil", "./store/internal/dirstore"},
	{2, "skip the sync of a directory", "store/internal/dirstore/directory.go", "defer f.Close()\n\treturn f.Sync()", "defer f.Close()\n\treturn nil", "./store/internal/dirstore"},
	{2, "report a checkpoint whose write failed", "internal/worker/round.go", "err, cancelled = uploadErr,", "_, cancelled = uploadErr,", api + "TestARoundIsNotSavedWithoutItsState"},
	{2, "use a corrupt checkpoint", "internal/worker/checkpoint.go", "case !intact:", "case false:", api + "TestWhatTheStoreLosesIsComputedAgain"},
	{2, "drop the log's fence", "internal/joblog/stored.go", "keysOf(e.Job, e.Number).Create(ctx, s,", "s.Put(ctx, Key(e.Job, e.Number),", api + "TestACoordinatorThatWasTakenOverSavesNothing"},
	{2, "accept an older attempt's checkpoint", rounds, "m.phase == writing || attempt != m.log.Attempt ||", "m.phase == writing ||", machines},
	{3, "open the next round before it is logged", rounds, "m.do(Append{e})", "m.do(Append{e})\nm.Appended(e)", machines},
	{3, "count one rank's checkpoint twice", rounds, "attempt != m.log.Attempt || m.attempt.checkpoints[r] != nil {", "attempt != m.log.Attempt {", machines},
	{3, "open a barrier early", "internal/exchange/collectives.go", "_, err := x.AllReduce(ctx, nil, concatenate)", "_, err := x.Broadcast(ctx, 0, nil)", api + "TestABarrierOpensOnlyWhenAllHaveCome"},
	{4, "take a replaced worker's frames", admit, "case f.From.Incarnation < m.roster[f.From.Rank]:", "case false:", machines},
	{4, "take an answer from a replaced worker", admit, "case f.From.Incarnation < m.roster[f.From.Rank]:", "case f.From.Incarnation < m.roster[f.From.Rank] && f.Kind != wire.Reply:", machines},
	{4, "answer a replaced worker's request to its successor", admit, "m.server.restart(p.Rank)", "", machines},
	{4, "take an older round's frames", admit, "case f.Attempt.Before(m.here.attempt):", "case false:", machines},
	{4, "take another job's frames", admit, "case f.Job != m.Job:", "case false:", machines},
	{4, "close a rank whose worker is not barred", "internal/coordinator/machine/absent.go", "m.ranks[r].absent && m.isBarred(r)", "m.ranks[r].absent", machines},
	{4, "leave an absent rank's earlier workers unfenced", ranks, "cmp.Or(s.latest, s.floor)", "s.latest", machines},
	{4, "let a replaced worker back in", ranks, "claim.Incarnation < s.floor ||", "", machines},
	{4, "honour an earlier coordinator's ticket", ranks, "case !caller.Certified:", "case false:", machines},
	{4, "honour a spare's ticket twice", ranks, "m.tickets.spend(ticket.Incarnation)", "", machines},
	{4, "believe any revocation", "internal/coordinator/server.go", "!hmac.Equal(r.Signature, s.revocationSignature(r))", "!hmac.Equal(r.Signature, r.Signature)", machines},
	{4, "give a rank two holders", ranks, "return s.incarnation == 0 && ticket", "return ticket", machines},
	{5, "finish without a missing rank's stream", "internal/exchange/receiver.go", "in.flow.revoke(&s.credit)\n\t\ts.endKnown, s.recovery.requested = false, false", "s.endKnown, s.end = true, s.accepted\nin.finishIfComplete(s)", machines},
}

var failure = regexp.MustCompile(`(?m)^--- FAIL: (\w+)|^(panic): `)

// wrongAnswer is how test/pairs and the lookup's tests say that no check has stopped a job.
var wrongAnswer = regexp.MustCompile(`a wrong answer was (committed|given).*`)

func main() {
	missed, chosen := 0, regexp.MustCompile(strings.Join(os.Args[1:], "|"))
	fmt.Println("| Promise | Broken on purpose | Caught by |\n|---|---|---|")
	for _, m := range slices.Concat(mutants, routeMutants) {
		if !chosen.MatchString(m.what) {
			continue
		}
		caught, err := m.run()
		if err != nil {
			caught = []string{"**" + err.Error() + "**"}
			missed++
		}
		fmt.Printf("| %d | %s | %s |\n", m.promise, m.what, strings.Join(caught, ", "))
	}
	if missed > 0 {
		os.Exit(1)
	}
}

// run returns the tests that fail with the mutant in place.
func (m mutant) run() ([]string, error) {
	file, err := filepath.Abs(filepath.Join("..", m.file))
	if err != nil {
		return nil, err
	}
	source, err := os.ReadFile(file)
	if err != nil || strings.Count(string(source), m.old) != 1 {
		return nil, fmt.Errorf("%s no longer has the code to break", m.file)
	}
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	broken, overlay := filepath.Join(dir, "broken.go"), filepath.Join(dir, "overlay.json")
	replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{file: broken}})
	for name, data := range map[string]string{broken: strings.Replace(string(source), m.old, m.new, 1), overlay: string(replace)} {
		if err := os.WriteFile(name, []byte(data), 0o600); err != nil {
			return nil, err
		}
	}

	ctx, cancel := context.WithTimeout(context.Background(), time.Hour)
	defer cancel()
	test := exec.CommandContext(ctx, "go", slices.Concat([]string{"test"}, strings.Fields(m.packages), []string{"-vet=off", "-overlay", overlay})...)
	test.Dir = ".."
	output, _ := test.CombinedOutput() // It is meant to fail.
	if wrong := wrongAnswer.Find(output); wrong != nil {
		return nil, errors.New(string(wrong))
	}
	var caught []string
	for _, match := range failure.FindAllStringSubmatch(string(output), -1) {
		caught = append(caught, match[1]+match[2])
	}
	if len(caught) == 0 {
		return nil, fmt.Errorf("no test failed: %.200q", output)
	}
	slices.Sort(caught)
	return slices.Compact(caught), nil
}
