package spent

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Lengths counts single activities by how long they took, from their first try to the answer.
// Class n has those that took about shortest * classFactor^n.
type Lengths map[Activity]map[int]int64

const (
	shortest    = time.Millisecond
	classFactor = 1.25
)

func (l *Lengths) note(a Activity, took time.Duration) {
	l.count(a, int(math.Round(math.Log(max(float64(took)/float64(shortest), 1))/math.Log(classFactor))), 1)
}

func (l *Lengths) count(a Activity, class int, n int64) {
	if *l == nil {
		*l = Lengths{}
	}
	if (*l)[a] == nil {
		(*l)[a] = map[int]int64{}
	}
	(*l)[a][class] += n
}

// Add counts more into l.
func (l *Lengths) Add(more Lengths) {
	for a, classes := range more {
		for class, n := range classes {
			l.count(a, class, n)
		}
	}
}

// A Summary has the seconds that one kind of request took, to within an eighth.
type Summary struct {
	Kind           string  `json:"kind"`
	Count          int64   `json:"count"`
	Median         float64 `json:"median"`
	SlowestPercent float64 `json:"slowest_percent"` // one in a hundred took so long or longer
	Slowest        float64 `json:"slowest"`
}

// Summaries has one for each kind that there was.
func (l Lengths) Summaries() (all []Summary) {
	for a := range Step {
		s, classes := Summary{Kind: a.String()}, l[a]
		for _, n := range classes {
			s.Count += n
		}
		var shorter int64
		for _, class := range slices.Sorted(maps.Keys(classes)) {
			s.Slowest = math.Round(math.Pow(classFactor, float64(class))) / float64(time.Second/shortest)
			if 2*shorter <= s.Count {
				s.Median = s.Slowest
			}
			if 100*shorter <= 99*s.Count {
				s.SlowestPercent = s.Slowest
			}
			shorter += classes[class]
		}
		if s.Count > 0 {
			all = append(all, s)
		}
	}
	return all
}
