package faults

import (
	"syscall"

	"lockstep/test/duck"
	"lockstep/test/trial"
)

// prefixFaults have shares of several seals, so that a file is published only as far as its worker had come.
func prefixFaults() map[string]scenario {
	return map[string]scenario{
		"a-prefix-counts-while-its-writer-goes-on": withLargeShares("inner", scenario{
			flags: []string{"--concurrency", "3"}, faults: []string{on("sealed", 1, `"at": "100ms", `+freezeSelf)}, script: wakeAtTheCommit,
		}),
		"prefixes-of-several-dead-workers": withLargeShares("full", scenario{faults: []string{
			onNth("sealed", 1, 2, `"at": "100ms", `+killSelf), onNth("sealed", 1, 4, `"do": "kill", "role": "coordinator"`),
			onNth("sealed", 1, 7, `"at": "100ms", `+vanishSelf), onNth("sealed", 1, 8, `"at": "100ms", `+killSelf),
		}, script: func(s *harness) { s.requireUnmatchedRows(s.succeed(s.start())) }}),
	}
}

func withLargeShares(how string, sc scenario) scenario {
	tables := hardTables{
		left:    `SELECT i AS id, (hash(i) % 40000)::BIGINT AS sample_id, unhex(md5(i::VARCHAR) || md5((-i)::VARCHAR) || md5(i || 'a')) AS digest FROM range(2400000) t(i) ORDER BY i`,
		right:   `SELECT i AS sample_id, left(md5(i::VARCHAR), 8) AS payload FROM range(1000, 50000) t(i) ORDER BY i`,
		options: "ROW_GROUP_SIZE 20000", shape: duck.Join{How: how},
	}
	play := sc.script
	sc.s3, sc.tables, sc.script = true, tables.make, func(s *harness) {
		play(s)
		s.requireOrder()
		s.requireTidy()
		verdict, err := s.Judge()
		if s.check(err); verdict.Prefixes == 0 {
			s.Errorf("every file is a whole upload, after the rounds %q", verdict.Labels)
		}
	}
	return sc.with("--workers", "3", "--plan", "lookup", "--rounds", "0", "--memory", "256MiB", "--link-rate", "80mbit")
}

// wakeAtTheCommit lets the frozen worker go on with its file while that is published, and to its end.
func wakeAtTheCommit(s *harness) {
	r := s.start()
	s.await(r, "committed", 0)
	r.Signal(syscall.SIGSTOP) // or the lab would end, and the worker with it
	zombie := r.Process(s.injections()[0].Pid)
	zombie.Signal(syscall.SIGCONT)
	err := r.Until(func() bool { return len(zombie) == 0 || !trial.Running(zombie[0]) })
	r.Signal(syscall.SIGCONT)
	s.check(err)
	s.succeed(r)
}
