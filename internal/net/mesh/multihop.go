package mesh

import (
	"slices"

	"lockstep/internal/net/heal"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
)

// pathFinder finds multi-hop routes, by distance-vector routing on demand.
//
// A rank with no link to a neighbour asks a few that it has links to how far away
// that neighbour is. They answer when they can reach it, and again if that changes,
// so a route is used only when every link of it is up. Whoever is asked also offers
// the other end the way back, which is how a cone learns the helpers of a symmetric rank.
type pathFinder struct {
	*clock
	roster   *roster
	routes   *routeTable
	schedule *schedule
	links    *transport

	paths  []paths          // by peer.index
	linked [route.Axes]bool // there has been a link along that axis
}

// paths is what is known and said of the multi-hop routes to one peer.
type paths struct {
	offers []offer
	length int // of the chosen route, in links
	askAt  moment
	asks   int

	subscribers []*link // whose other ends have asked about the peer
	announced   int     // the distance that they were last told
	through     *link   // and its first link, if that was a multi-hop route
}

// offer is how far the other end of a link is from the peer; zero if it has not
// answered, or cannot reach it.
type offer struct {
	link     *link
	distance int
}

// offerFrom returns the index of l's offer, or -1.
func (ps *paths) offerFrom(l *link) int {
	return slices.IndexFunc(ps.offers, func(o offer) bool { return o.link == l })
}

func (ps *paths) addOffer(l *link) {
	ps.offers = append(ps.offers, offer{link: l})
	l.hasOffers = true
}

func (f *pathFinder) to(p *peer) *paths { return &f.paths[p.index] }

func (f *pathFinder) forget(p *peer) { *f.to(p) = paths{} }

// nextAsk returns the earliest time for ask.
func (f *pathFinder) nextAsk(p *peer) moment { return f.to(p).askAt }

// mayBeOneWay reports whether p may lack the way back of this rank's multi-hop route
// to it. Only a route with one forwarder is sure to be offered to both ends.
func (f *pathFinder) mayBeOneWay(p *peer) bool { return f.to(p).length > 2 }

// resetBackoff is for a peer that has just lost a route.
func (f *pathFinder) resetBackoff(p *peer) { f.to(p).asks, f.to(p).askAt = 0, 0 }

// linkedTo takes a new link to p. The first of an axis ends the wait of the
// peers there, about whom there was nobody to ask.
func (f *pathFinder) linkedTo(p *peer) {
	if f.linked[p.axis] {
		return
	}
	f.linked[p.axis] = true
	for _, q := range f.roster.axes[p.axis] {
		if f.nextAsk(q) != 0 {
			f.resetBackoff(q)
			f.schedule.wake(q)
		}
	}
}

// ask asks one more neighbour about p.
func (f *pathFinder) ask(p *peer) {
	ps := f.to(p)
	ps.askAt = f.now + checkInterval
	if l := f.whomToAsk(p); l != nil {
		if len(ps.offers) >= maxAsked {
			ps.offers = slices.Delete(ps.offers, 0, 1)
		}
		ps.addOffer(l)
		f.links.sendControl(l, wire.AskFrame{About: p.Peer}.Frame())
		ps.askAt = f.now + min(heal.Backoff(checkInterval, ps.asks), multiHopLimit)
		ps.asks++
	}
	f.schedule.wakeAt(p, ps.askAt)
}

// whomToAsk returns a link on p's axis whose other end has not been asked yet.
// Different peers get different ones, and symmetric ranks come last, since they
// have few links.
func (f *pathFinder) whomToAsk(p *peer) *link {
	ps := f.to(p)
	for _, symmetric := range [...]bool{false, true} {
		var unasked []*link
		for _, q := range f.roster.axes[p.axis] {
			if l := f.routes.direct(q); l != nil && q.isSymmetric() == symmetric && ps.offerFrom(l) < 0 {
				unasked = append(unasked, l)
			}
		}
		if len(unasked) > 0 {
			return unasked[(int(p.Rank+f.roster.self.Rank)+ps.asks*maxAsked)%len(unasked)]
		}
	}
	return nil
}

// asked answers the other end of l about p.
func (f *pathFinder) asked(l *link, p *peer) {
	if slices.Contains(f.to(p).subscribers, l) {
		f.sendDistance(l, p)
	} else {
		f.subscribe(l, p)
	}
	f.offerWayBack(p)
}

// subscribe keeps the other end of l informed of p's distance.
func (f *pathFinder) subscribe(l *link, p *peer) {
	ps := f.to(p)
	if slices.Contains(ps.subscribers, l) {
		return
	}
	ps.subscribers = append(slices.DeleteFunc(ps.subscribers, func(s *link) bool { return s.state == closed }), l)
	if ps.announced > 0 {
		f.sendDistance(l, p)
	}
}

// offerWayBack offers p a route to those who have asked about it.
func (f *pathFinder) offerWayBack(p *peer) {
	direct := f.routes.direct(p)
	for _, s := range f.to(p).subscribers {
		if direct != nil && s.state == established {
			f.subscribe(direct, s.peer)
		}
	}
}

// offered records that the other end of l is that far from p, and reports whether
// this rank had asked it.
func (f *pathFinder) offered(l *link, p *peer, distance int) (wasAsked bool) {
	ps := f.to(p)
	wasAsked = ps.offerFrom(l) >= 0
	if !wasAsked {
		ps.addOffer(l)
	}
	ps.offers[ps.offerFrom(l)].distance = distance
	return wasAsked
}

// withdraw forgets the offers that came over a broken link, and returns whom they
// were about. It takes all of their routes off the link first, so that nothing is
// sent into it while the caller deals with them one by one.
func (f *pathFinder) withdraw(l *link) (affected []*peer) {
	if !l.hasOffers {
		return nil
	}
	for _, p := range f.roster.neighbours {
		ps := f.to(p)
		i := ps.offerFrom(l)
		if i < 0 {
			continue
		}
		ps.offers = slices.Delete(ps.offers, i, i+1)
		if f.routes.multiHop(p) == l {
			f.resetBackoff(p)
			f.routes.restartWait(p)
		}
		f.choose(p)
		affected = append(affected, p)
	}
	return affected
}

// choose takes the shortest offer, and on a tie keeps the route that it has.
func (f *pathFinder) choose(p *peer) {
	ps, current := f.to(p), f.routes.multiHop(p)
	var best *link
	ps.length = 0
	for _, o := range ps.offers {
		n := o.distance + 1
		if o.distance > 0 && (best == nil || n < ps.length || n == ps.length && o.link == current) {
			best, ps.length = o.link, n
		}
	}
	f.routes.setMultiHop(p, best)
}

// update chooses p's route again, and tells its subscribers if its distance has
// changed. A tunnel does not count, as a subscriber could make one of its own.
func (f *pathFinder) update(p *peer) {
	f.choose(p)
	ps := f.to(p)
	var distance int
	var through *link
	if f.routes.direct(p) != nil {
		distance = 1
	} else if f.routes.multiHop(p) != nil && ps.length < maxDistance {
		distance, through = ps.length, f.routes.multiHop(p)
	}
	if distance != ps.announced || through != ps.through {
		ps.announced, ps.through = distance, through
		for _, s := range ps.subscribers {
			f.sendDistance(s, p)
		}
	}
}

func (f *pathFinder) sendDistance(l *link, p *peer) {
	answer := wire.DistanceFrame{About: p.Peer}
	// Poison reverse: the rank that our route goes through must not route through us.
	if ps := f.to(p); l != ps.through {
		answer.Links = uint32(ps.announced)
	}
	f.links.sendControl(l, answer.Frame())
}
