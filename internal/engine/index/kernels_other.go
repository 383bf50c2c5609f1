//go:build !amd64

package index

func guess(found []int32, hashes, next []uint64, buckets []bucket, held []uint64) {
	guessInGo(found, hashes, next, buckets, held)
}

func confirm(found []int32, hashes, held []uint64) { confirmInGo(found, hashes, held) }

func unsettled(rest *[blockKeys]uint8, found []int32, nulls []bool, least int32) int {
	return unsettledInGo(rest, found, nulls, least)
}
