package request

import (
	"maps"

	"lockstep/store/contract"
)

// SetAccess implements store.Client.SetAccess, which documents it.
func (c *Client) SetAccess(a contract.Access) {
	c.accessMu.Lock()
	defer c.accessMu.Unlock()
	c.access.Unsigned, c.access.RequesterPays = a.Unsigned, a.RequesterPays
	maps.Copy(c.access.Regions, a.Regions)
}

// Access implements store.Client.Access, which documents it.
func (c *Client) Access() contract.Access {
	c.accessMu.Lock()
	defer c.accessMu.Unlock()
	return contract.Access{Unsigned: c.access.Unsigned, RequesterPays: c.access.RequesterPays, Regions: maps.Clone(c.access.Regions)}
}

// RegionOf is empty for a bucket that has not objected to the region of the settings.
func (c *Client) RegionOf(bucket string) string {
	c.accessMu.Lock()
	defer c.accessMu.Unlock()
	return c.access.Regions[bucket]
}

func (c *Client) SetRegion(bucket, region string) {
	c.accessMu.Lock()
	defer c.accessMu.Unlock()
	c.access.Regions[bucket] = region
}
