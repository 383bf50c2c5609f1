package report

import "cmp"

// AWS's list prices in dollars, for us-east-1 and x86, without the free tier.
const (
	priceGBSecond   = 0.0000166667
	priceInvocation = 0.20 / 1e6
	priceWrite      = 0.005 / 1e3
	priceRead       = 0.0004 / 1e3
	// Traffic between public addresses in one region costs a cent a GB at each end.
	priceTransfer = 0.02
)

// Cost is in dollars. It leaves out storage, and the machine that the services run on.
type Cost struct {
	Lambda float64 `json:"lambda_dollars"`
	S3     float64 `json:"s3_dollars"` // for requests
	// Transfer is what the bytes between workers add, if AWS charges for them as it
	// does between instances. Those to and from a bucket in the same region are free.
	Transfer float64 `json:"transfer_dollars"`
	// Priced says that the job was told the price of transfer.
	Priced bool `json:"transfer_priced,omitempty"`
}

// Dollars returns what a limit on cost counts. It is not certain that AWS charges for the transfer, unless that is Priced.
func (c Cost) Dollars() float64 {
	if c.Priced {
		return c.Lambda + c.S3 + c.Transfer
	}
	return c.Lambda + c.S3
}

// Cost is that of the job's usage.
func (r *Report) Cost() Cost { return r.Usage.Cost(r.TransferPrice) }

// Cost estimates what the usage would cost on AWS. transferPrice is for a GB, or zero if it is not known.
func (u Usage) Cost(transferPrice float64) Cost {
	return Cost{
		Lambda: u.GBSeconds*priceGBSecond + float64(u.Invocations)*priceInvocation,
		S3:     float64(u.StoreWrites)*priceWrite + float64(u.StoreReads)*priceRead,
		// What is forwarded or relayed makes at least two hops.
		Transfer: float64(u.BytesDirect+2*(u.BytesForwarded+u.BytesRelayed)) / 1e9 * cmp.Or(transferPrice, priceTransfer),
		Priced:   transferPrice > 0,
	}
}

// GBSeconds returns Lambda's measure of so many seconds of workers with so many bytes of memory.
func GBSeconds(seconds float64, memory int64) float64 { return seconds * float64(memory) / (1 << 30) }

// BytesExchanged is the payload that ranks sent each other, by any route.
func (u Usage) BytesExchanged() int64 {
	return u.BytesDirect + u.BytesForwarded + u.BytesRelayed + u.BytesStored
}
