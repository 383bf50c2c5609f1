package plan

import (
	"math"

	"lockstep"
	"lockstep/internal/data/parquet"
)

// Of each byte that Snappy would write, Zstandard writes zstdShare. It takes no more CPU, except that
// prose must be searched, for searchSeconds more. See journal/output-codec.md.
const zstdShare, searchSeconds = 0.82, 1.5e-9

// Written returns the bytes of an output that has so many with Snappy, and the CPU seconds that the codec takes beyond Snappy's.
// Some share of it is prose. What an uncompressed output would have is not known, so it counts as Snappy's.
func Written(c parquet.Codec, withSnappy, prose float64) (bytes, moreSeconds float64) {
	if c != parquet.Zstd {
		return withSnappy, 0
	}
	return zstdShare * withSnappy, searchSeconds * prose * withSnappy
}

// Zstandard's files cost readers more, so it must spare the links zstdWorth of the job's time. Compressing can use all of a worker's
// own cores, up to mostCores. Of a machine's cores the workers get only machineShare, since a store may run there too.
const zstdWorth, mostCores, machineShare = 0.02, 6, 0.67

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
	snappy, zstd := work(parquet.Snappy), work(parquet.Zstd)
	switch usual := job.Takes(snappy...).Seconds(); {
	case linkSeconds(job, snappy)-linkSeconds(job, zstd) <= zstdWorth*usual:
		return parquet.Snappy, "the workers' links are not the limit"
	case job.Takes(zstd...).Seconds() > usual:
		return parquet.Snappy, "zstd's smaller output would not make up for its CPU time"
	}
	return parquet.Zstd, "the workers would wait for their links, and have the CPU to write fewer bytes"
}

// linkSeconds returns how long a link takes at its steady rate for what some phases write. A burst is no reason
// to write more: parts then wait for their connections, and for the store's limit on writes.
func linkSeconds(job lockstep.Saved, phases []lockstep.Phase) (seconds float64) {
	if job.LinkRate == 0 || job.Directory {
		return 0
	}
	for _, p := range phases {
		seconds += float64(p.Written) / float64(job.LinkRate)
	}
	return seconds
}

// ScratchCodec returns the codec for bytes that a worker with some memory writes for others to read.
func ScratchCodec(memory int64) parquet.Codec {
	if memory < smallWorker {
		return parquet.Snappy
	}
	return parquet.Zstd
}
