package faults

import (
	"lockstep/test/duck"
	"lockstep/test/s3proxy"
)

// fetchFaults kill workers that have fetched many small row groups ahead, from a store that asks for fewer reads.
func fetchFaults() map[string]scenario {
	tables := hardTables{
		left:    `SELECT nullif(hash(i) % 60000, 5)::BIGINT AS sample_id, unhex(md5(i::VARCHAR) || md5((-i)::VARCHAR)) AS digest FROM range(1024000) t(i)`,
		right:   `SELECT i AS sample_id, md5(i::VARCHAR) AS payload FROM range(30000, 90000) t(i)`,
		options: smallGroups, shape: duck.Join{How: "full"},
	}
	return map[string]scenario{"full-join-workers-killed-with-their-shares-fetched-ahead": {
		s3: true, tables: tables.make, flags: []string{"--plan", "lookup", "--rounds", "2"},
		faults: []string{on("shuffled", 3, killSelf), on("finished", 4, killSelf)},
		script: func(s *harness) {
			s.Proxy.SetRule(s3proxy.Random(3, 0.2, s3proxy.Unavailable))
			s.requireUnmatchedRows(s.succeed(s.start()))
		},
	}}
}
