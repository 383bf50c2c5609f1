package main

const (
	storeRoute, stored = "internal/net/storeroute/", "./internal/net/storeroute -timeout 2m"
	hub, tunnels       = "internal/net/tunnel/hub.go", "./internal/net/tunnel -timeout 2m"
	capacity, routes   = "internal/net/route/capacity.go", "./internal/net/route"
	shortcuts, hybrid  = "internal/net/mesh/shortcuts.go", "./internal/net/mesh -run Shortcut"
)

// routeMutants break what keeps frames and heartbeats moving. Most would stall a job, and give no wrong answer.
var routeMutants = []mutant{
	{4, "routes: carry an earlier attempt's frames through the store", storeRoute + "writer.go", "!q.Attempt.Before(attempt)", "true", stored},
	{4, "routes: send a call to an earlier coordinator", hub, "cmp.Compare(a.Epoch, b.Epoch)", "cmp.Compare(b.Epoch, a.Epoch)", tunnels},
	{5, "routes: take a damaged object", storeRoute + "reader.go", "xxh3.Hash(data) != p.Sum", "xxh3.Hash(data) == 0", stored},
	{5, "routes: overlook a lost pointer", storeRoute + "reader.go", "p.Number != last.number+1", "false", stored},
	{5, "routes: take ranges in any order", storeRoute + "reader.go", "last.taken != nil", "false", stored},
	{5, "routes: keep quiet about a lane to a replaced worker", storeRoute + "route.go", "\t\tdelete(r.lanes, p.Rank)\n\t\tr.divert(l)", "delete(r.lanes, p.Rank)", stored},
	{5, "routes: write without a pause", storeRoute + "graph.go", "seconds * float64(g.ranks) * float64(time.Second))", "seconds * float64(time.Second))", stored},
	{5, "routes: send rows through the coordinator", storeRoute + "writer.go", "q.Kind.HasData() && len(q.Payload) > 0", "false", stored},
	{5, "routes: report no caller's silence", hub, "stream.report(data, unanswered)", "_, _ = data, unanswered", tunnels},
	{5, "routes: take a reset for a worker's end", hub, "stream.closeAs(reset)", "stream.closeAs(ended)", tunnels},
	{5, "routes: call the coordinator that was not wanted", hub, "t.Address == except", "false", tunnels},
	{5, "routes: keep to one corner behind any NAT", capacity, "burden(usual.Crossing()) < burden(usual)", "burden(usual) < 0", routes},
	{5, "routes: cross a relay twice", capacity, "unlinked > float64(c.Ranks)", "false", routes},
	{5, "routes: turn to a slow store at once", "internal/net/mesh/node.go", "store.RoundTrip / 2", "0", "./internal/net/mesh -run LateRoute"},
	{5, "routes: dial a shortcut for ever", shortcuts, "e.seconds >= shortcutSeconds", "false", hybrid},
	{5, "routes: dial a failed shortcut at its next address", shortcuts, "case p.noShortcut || ", "case ", hybrid},
	{5, "routes: punch shortcuts while the link has room", shortcuts, " && g.isFull()", "", hybrid},
	{5, "routes: use shortcuts while they die", shortcuts, " && !fw.routes.shunsShortcuts()", "", hybrid},
	{5, "routes: ask about every open call", "internal/exchange/caller.go", "c.now >= c.quietUntil", "true", "./internal/exchange"},
	{5, "routes: make second copies in congestion", "internal/engine/ask/late.go", "a.doublings < mostDoublings", "false", "./internal/engine/ask"},
	{5, "routes: forget the figures at a brief heartbeat", "internal/coordinator/machine/meter.go", "if heartbeat.Brief {", "if false {", "./internal/coordinator/machine -run Brief"},
	{5, "routes: give a small set to all ranks", "internal/engine/planner/ranks.go", "2*buckets <= p.ranks()", "false", "./internal/engine/planner -run Few"},
	{5, "routes: keep a set on few ranks when it overflows", "internal/engine/planner/results.go", "if p.FewBuckets > 0 {", "if false {", "./internal/engine/planner -run Few"},
}
