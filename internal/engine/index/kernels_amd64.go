package index

// These need nothing beyond the first amd64. They check no bounds, so all slices of keys must be as long as found, which is not empty.

//go:noescape
func guess(found []int32, hashes, next []uint64, buckets []bucket, held []uint64)

//go:noescape
func confirm(found []int32, hashes, held []uint64)

//go:noescape
func unsettled(rest *[blockKeys]uint8, found []int32, nulls []bool, least int32) (left int)
