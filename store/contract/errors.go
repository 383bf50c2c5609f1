package contract

import (
	"errors"
	"fmt"
	"io"
)

// ErrCopied is an ErrChanged of a file that has the size and time of the one that was listed, but is another.
var ErrCopied = fmt.Errorf("%w: this is a copy of the file that was listed", ErrChanged)

// The errors that callers tell apart, with errors.Is.
var (
	ErrNotFound = errors.New("no such object")
	ErrExists   = errors.New("the object exists already")
	ErrSilent   = errors.New("the store stopped answering")
	ErrDamaged  = errors.New("the staged file is damaged")
	ErrChanged  = errors.New("the object has changed")
	// ErrUnreadable is ErrDamaged for an object that is there, and that the store cannot return.
	ErrUnreadable = fmt.Errorf("%w: the store cannot read it", ErrDamaged)
	// ErrHeldBack is wrapped by the error of a Get, if the store has kept saying that the object is there and is damaged.
	ErrHeldBack = errors.New("the store has found it damaged")
	// ErrUnavailable is wrapped by the error of a call whose tries kept failing in ways that may pass.
	ErrUnavailable = errors.New("the store is unavailable")
	// ErrShort is the store's word that an object ends before a range does. A
	// reply that breaks off is ErrSilent, and never wraps either of io's EOFs.
	ErrShort = fmt.Errorf("the object is short: %w", io.ErrUnexpectedEOF)
)

// The verdicts on a store that cannot hold a job's output. journal/stores-that-cannot-work.md says how each is reached.
var (
	ErrNoCreateOnce  = errors.New("the store does not honour create-once writes (If-None-Match: *), so a job's log would not be safe in it")
	ErrNoPublishOnce = errors.New("the store ignores If-None-Match when it completes an upload, as some releases of Ceph did, " +
		"so a job that wakes late could replace another's _SUCCESS: upgrade it, or choose another store")
	ErrOnlyFolders = errors.New("the store lists only prefixes that end in a slash, as S3 Express does, " +
		"so it can hold no output, and of inputs only whole directories: choose a general purpose bucket")
	ErrEqualParts = errors.New("the store wants all parts of an upload to be of one size, as Cloudflare R2 does, " +
		"and a worker's are not: choose another store for the output")
	ErrLocalStack = errors.New("the store is LocalStack, which can empty a committed file if a request is repeated: " +
		"choose another store, or for a test whose output may be lost, set " + LocalStackVariable + "=1")
)

// LocalStackVariable lets LocalStack hold an output, if it is 1 in the environment. It gains
// nothing but tests on that server, and is off because of journal/bugs/localstack-empties-a-committed-file.md.
const LocalStackVariable = "LOCKSTEP_TEST_ON_LOCALSTACK"
