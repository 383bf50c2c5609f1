package control

import (
	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
)

// A Seal says that some of a step's work is durable. It is only a hint until a plan keeps it, and the log has that plan.
type Seal struct {
	// Number counts the worker's earlier seals in the attempt.
	Number int `json:"number,omitempty"`
	// Note is the program's own word on what the files hold.
	Note  []byte        `json:"note,omitempty"`
	Files []joblog.File `json:"files,omitempty"`
	// NextFile is above the number of every file that the worker has begun.
	NextFile int `json:"next_file,omitempty"`
}

// A Receipt says that the coordinator has a worker's first so many seals of an attempt.
type Receipt struct {
	Attempt wire.Attempt `json:"attempt"`
	Seals   int          `json:"seals"`
}

// An Order is what the program's dealer wants of a worker now. It takes the place of the one before.
type Order struct {
	Attempt wire.Attempt `json:"attempt"`
	Data    []byte       `json:"data,omitempty"`
}
