package store

import (
	"context"
	"time"

	"lockstep/store/internal/request"
)

// A Client is what the stores of one process share: a budget of connections and
// memory, the connections themselves, the statistics that decide when a request
// is hedged, and the counts of requests. It is safe for concurrent use.
//
// A step's and a plan's context carry their process's Client, so the stores that
// a program opens with it stay within the worker's limits.
type Client struct{ shared *request.Client }

// NewClient returns a Client that has sent no request.
func NewClient(l Limits) *Client { return &Client{request.NewClient(l)} }

// WithClient returns a context with which [Open] opens stores of c.
func WithClient(ctx context.Context, c *Client) context.Context {
	return request.WithClient(ctx, c.shared)
}

// ClientOf returns the Client that ctx carries, or else a new one with the default limits.
func ClientOf(ctx context.Context) *Client { return &Client{request.ClientOf(ctx)} }

// SetLimits replaces the limits, as when a process goes on to another job. Requests
// that are running still count against the old ones.
func (c *Client) SetLimits(l Limits) { c.shared.SetLimits(l) }

// SetAccess holds for the stores that are opened afterwards. The Client keeps the regions that it knows.
func (c *Client) SetAccess(a Access) { c.shared.SetAccess(a) }

// Access returns what was set, with the regions that have been learned since.
func (c *Client) Access() Access { return c.shared.Access() }

// Requests returns the counts so far.
func (c *Client) Requests() Counts { return c.shared.Requests() }

// Contact returns how the requests fare now.
func (c *Client) Contact() Contact { return c.shared.Contact() }

// IsThrottled reports whether a call is waiting because the store has refused it for too many requests.
func (c *Client) IsThrottled() bool { return c.shared.IsThrottled() }

// IsTransferring reports whether a download or an upload is on the wire. One that is
// waiting for its turn, or after a refusal, is not.
func (c *Client) IsTransferring() bool { return c.shared.IsTransferring() }

// AssumeReachable says that S3 has answered another process, so that [WithPatience] holds from the first request.
func (c *Client) AssumeReachable() { c.shared.AssumeReachable() }

// CloseIdleConnections frees the descriptors of the connections that no request is using.
func (c *Client) CloseIdleConnections() { c.shared.CloseIdleConnections() }

// ShareLink gives the Client what returns the other bytes that have come and gone over its link. They count for the Rate of its Contact, which begins anew.
func (c *Client) ShareLink(carried func() [2]int64) { c.shared.ShareLink(carried) }

// WithPatience returns a context in which calls to S3 go on trying for so long, if that is more than a minute. That does
// not hold for a full disk, nor before S3 has first answered the Client: a wrong endpoint looks like an outage.
// In such a context, writes to a directory on a full disk go on trying for ten seconds.
func WithPatience(ctx context.Context, patience time.Duration) context.Context {
	return request.WithPatience(ctx, patience)
}

// WithLeisure returns a context for requests that nobody waits for until a channel is closed. Until then, one that is
// slow is not hedged, since its copy would only take the link from those that are waited for. A nil channel counts as closed.
func WithLeisure(ctx context.Context, until <-chan struct{}) context.Context {
	return request.WithLeisure(ctx, until)
}

// WithSharedLink returns a context whose requests know that other traffic shares their link. moved counts its bytes.
// A transfer is then not hedged for the time that those take, if [Limits] has the link's rate.
func WithSharedLink(ctx context.Context, moved func() int64) context.Context {
	return request.WithSharedLink(ctx, moved)
}
