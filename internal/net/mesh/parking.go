package mesh

import "time"

// A frame that waits here for a dead or slow receiver holds its sender's credit, and with
// enough of them that sender could call no other rank beyond this one. So the frames of calls are parked: they keep their
// place, but their credit goes back, and they count against parkingMemory instead. Nothing is dropped.
const (
	parkingMemory = 2 * forwardMemory
	parkAfter     = 50 * time.Millisecond // a sender has become short of credit
)

// park parks the frames of calls in all queues, as far as there is room.
func (fw *forwarder) park() {
	var parked []routedFrame
	parkAll := func(queue []routedFrame) {
		for i := range queue {
			switch f := &queue[i]; {
			case f.parked || !f.Kind.IsOfCall() || !fw.isShortOfCredit(f):
			case fw.parked >= parkingMemory:
				fw.parkTimer.setBy(fw.now + checkInterval)
			default:
				f.parked, fw.parked = true, fw.parked+f.size()
				parked = append(parked, *f)
			}
		}
	}
	for _, p := range fw.roster.neighbours {
		parkAll(fw.backlogs[p.index].frames)
		if l := fw.routes.best(p); l != nil {
			parkAll(l.out.pending())
			for i := 0; l.forwarding.channels != nil && i < maxHops; i++ {
				parkAll(l.forwarding.channels[i].blocked)
			}
		}
	}
	for i := range parked { // only now, since sending credit changes the queues
		fw.returnCredit(&parked[i])
	}
}
