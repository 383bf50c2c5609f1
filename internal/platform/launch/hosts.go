package launch

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// HostRole is the role in a lab host's certificate.
const HostRole identity.Role = "host"

// RankHeader tells a lab host which rank a call is for, so that it can aim
// faults without reading the payload.
const RankHeader = "X-Lockstep-Rank"

// avoidFor is how long a host that gave no answer, or lacks the folder of WithFolder, gets no launches.
const avoidFor = 20 * time.Second

var errWrongSecret = errors.New("the lab host has another " + identity.SecretVariable)

// hostSettings returns SDK settings under which mutual TLS takes the place of
// AWS's signatures. Those would need clocks that agree, and would leave the
// payload, which admits a worker, in the clear.
func hostSettings(authority *identity.Authority) (aws.Config, error) {
	credential, err := authority.Issue(identity.Name{Role: identity.Coordinator})
	if err != nil {
		return aws.Config{}, err
	}
	security := credential.TLS(identity.Only(HostRole))
	verify := security.VerifyConnection
	security.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verify(state); err != nil {
			return fmt.Errorf("%w: %w", errWrongSecret, err)
		}
		return nil
	}
	transport := &http.Transport{
		TLSClientConfig:     security,
		TLSHandshakeTimeout: callTimeout,
		MaxIdleConnsPerHost: callsAtOnce,
		IdleConnTimeout:     5 * time.Second,
	}
	return aws.Config{Region: "lab", Credentials: aws.AnonymousCredentials{}, HTTPClient: &http.Client{Transport: transport}}, nil
}

// at sends one call to a lab host.
func at(host string, rank wire.Rank) func(*lambda.Options) {
	return func(o *lambda.Options) {
		o.BaseEndpoint = aws.String("https://" + host)
		o.APIOptions = append(o.APIOptions, smithyhttp.SetHeaderValue(RankHeader, strconv.Itoa(int(rank))))
	}
}

// hosts spreads ranks over lab hosts, avoiding those that recently gave no answer.
type hosts struct {
	all []string
	// grid is the job's, if it has one.
	grid route.Topology

	mu      sync.Mutex
	avoided map[string]time.Time // until when
	next    map[wire.Rank]string // a host that had room, for the rank's next launch
}

func newHosts(all []string) *hosts {
	return &hosts{all: all, avoided: map[string]time.Time{}, next: map[wire.Rank]string{}}
}

// sendNext has a rank's next launch begin at a host. Its own might queue it, as Lambda does.
func (h *hosts) sendNext(rank wire.Rank, host string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.next[rank] = host
}

// seat returns a rank's own host, and its number among that host's ranks. Hosts take turns, but on a grid they are filled column by column.
// A frame's hop along a column then mostly stays inside a machine, and a machine that fails is a corner for few pairs. See journal/columns-on-machines.md.
func (h *hosts) seat(rank wire.Rank) (host, nth int) {
	hosts, ranks := len(h.all), int(h.grid.Ranks)
	if int(rank) >= ranks {
		return int(rank) % hosts, int(rank) / hosts
	}
	place := h.grid.ByColumns(rank)
	return place * hosts / ranks, place * hosts % ranks / hosts
}

// pick returns the rank's own host at the first try, unless sendNext has named another. The ranks of a host that
// is dead or full go to different others, so that none gets a double load.
func (h *hosts) pick(rank wire.Rank, try int) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if host, named := h.next[rank]; named && try == 0 {
		delete(h.next, rank)
		return host
	}
	now := time.Now()
	home, nth := h.seat(rank)
	if try == 0 && now.After(h.avoided[h.all[home]]) {
		return h.all[home]
	}
	var live []string
	for _, host := range h.all {
		if now.After(h.avoided[host]) {
			live = append(live, host)
		}
	}
	if len(live) == 0 {
		live = h.all
	}
	return live[(home+nth+try)%len(live)]
}

func (h *hosts) avoidsAll() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !slices.ContainsFunc(h.all, func(host string) bool { return time.Now().After(h.avoided[host]) })
}

func (h *hosts) avoid(host string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.avoided[host] = time.Now().Add(avoidFor)
}
