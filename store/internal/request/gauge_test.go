package request

import (
	"math"
	"testing"
	"time"
)

// A gauged link is a gauge with a clock and counters of its own.
type gaugedLink struct {
	gauge
	now           time.Time
	stored, peers [2]int64
}

func newGaugedLink() *gaugedLink {
	l := &gaugedLink{now: time.Now()}
	l.others = func() [2]int64 { return l.peers }
	return l
}

// move has one body go some way for some time at a rate, beside other traffic at another.
func (l *gaugedLink) move(way int, lasts time.Duration, rate, others int64) {
	const step = 10 * time.Millisecond
	began := l.now
	for ; l.now.Sub(began) <= lasts; l.now = l.now.Add(step) {
		l.stored[way] += rate / 100
		l.peers[way] += others / 100
		l.note(way, began, l.now, l.stored[way])
	}
}

func TestTheGaugeShowsWhatALinkCarriesWhileItIsWanted(t *testing.T) {
	const link = 10e6
	for name, c := range map[string]struct {
		do   func(*gaugedLink)
		want float64
	}{
		"a slow download":         {func(l *gaugedLink) { l.move(coming, time.Second, 1e6, 0) }, 1e6},
		"a slow upload":           {func(l *gaugedLink) { l.move(going, time.Second, 1e6, 0) }, 1e6},
		"one that has just begun": {func(l *gaugedLink) { l.move(coming, 600*time.Millisecond, 1e6, 0) }, 0},
		"a short quick one":       {func(l *gaugedLink) { l.move(coming, 200*time.Millisecond, 8e6, 0) }, 8e6},
		"a burst":                 {func(l *gaugedLink) { l.move(coming, time.Second, 16*link, 0) }, link},
		"beside answers to peers": {func(l *gaugedLink) { l.move(going, time.Second, 1e6, 8e6) }, 9e6},
		"after a quick one": {func(l *gaugedLink) {
			l.move(coming, time.Second, link, 0)
			l.move(going, time.Second, 1e6, 0)
		}, 1e6},
		"after a short quick one": {func(l *gaugedLink) {
			l.move(coming, 200*time.Millisecond, link, 0)
			l.move(going, time.Second, 1e6, 0)
		}, 1e6},
		"a long stall": {func(l *gaugedLink) {
			began := l.now
			l.move(coming, time.Second, link, 0)
			l.now = l.now.Add(10 * time.Second)
			l.note(coming, began, l.now, l.stored[coming]+1)
		}, link},
		"small bodies with long waits between": {func(l *gaugedLink) {
			for range 100 {
				l.move(coming, 20*time.Millisecond, link, 0)
				l.now = l.now.Add(time.Second)
			}
		}, link},
		"long ago": {func(l *gaugedLink) {
			l.move(coming, time.Second, 1e6, 0)
			l.now = l.now.Add(2 * gaugeMemory)
		}, 0},
	} {
		l := newGaugedLink()
		c.do(l)
		if _, busy := l.read(l.now.Add(time.Second), link); busy {
			t.Errorf("%s: it is still busy a second later", name)
		}
		if got, _ := l.read(l.now, link); math.Abs(float64(got)-c.want) > c.want/20 {
			t.Errorf("%s: it shows %v, and not %v", name, got, c.want)
		}
	}
}
