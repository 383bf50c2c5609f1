package plan

import (
	"math"

	"lockstep"
	"lockstep/internal/data/parquet"
)

// Of each byte that Snappy would write, Zstandard writes zstdShare, and takes a core zstdSeconds longer. Prose takes
// several times that, since it must be searched, but then more is saved. See journal/zstd-from-known-matches.md.
const zstdShare, zstdSeconds = 0.82, 1.5e-9

// Written returns the bytes of an output that has so many with Snappy, and the CPU seconds that the codec takes beyond Snappy's.
// What an uncompressed output would have is not known, so it counts as Snappy's.
func Written(c parquet.Codec, withSnappy float64) (bytes, moreSeconds float64) {
	if c == parquet.Zstd {
		return zstdShare * withSnappy, zstdSeconds * withSnappy
	}
	return withSnappy, 0
}

// Zstandard's files cost readers more, so it must take under zstdWorth of Snappy's time. Compressing can use all of a worker's
// own cores, up to mostCores. Of a machine's cores the workers get only machineShare, since a store may run there too.
const zstdWorth, mostCores, machineShare = 0.98, 6, 0.67

// ChooseCodec returns the codec with which a job's workers should finish sooner, and the reason.
// work returns what the busiest of them does with a codec.
func ChooseCodec(job lockstep.Saved, work func(parquet.Codec) []lockstep.Phase) (_ parquet.Codec, reason string) {
	if job.Memory > 0 && job.Memory < smallWorker {
		return parquet.Snappy, "the workers have no memory to spare for zstd"
	}
	if cores := job.WorkerCores(job.Ranks); !math.IsInf(cores, 0) {
		job.BusyCores = min(cores, mostCores)
	}
	job.SharedCores = int(math.Ceil(machineShare * float64(job.SharedCores)))
	if job.Takes(work(parquet.Zstd)...).Seconds() < zstdWorth*job.Takes(work(parquet.Snappy)...).Seconds() {
		return parquet.Zstd, "the workers would wait for their links, and have the CPU to write fewer bytes"
	}
	return parquet.Snappy, "zstd's smaller output would not make up for its CPU time"
}
