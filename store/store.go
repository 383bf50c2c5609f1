// Package store puts a directory and an S3 bucket behind one small interface.
//
// Every write is durable when it returns. Every method retries transient
// failures (a 503, a stall, a lost reply) by itself for a bounded time, so an
// error means that trying again at once will not help. A request to S3 that is
// unusually slow is sent a second time, and the first answer counts. One that
// lost may still take effect a few seconds later: a Store keeps that from undoing
// its own later calls, but cannot for another process's. docs/store.md says how
// many requests of what size a caller should have in flight.
//
// The interface and its types are defined in [contract], which does not import the AWS SDK.
// The two back ends are internal/s3store and internal/dirstore, and [Open] chooses between them.
package store

import "lockstep/store/contract"

type (
	// Store is [contract.Store].
	Store = contract.Store
	// Object is [contract.Object].
	Object = contract.Object
	// Upload is [contract.Upload].
	Upload = contract.Upload
	// Staged is [contract.Staged].
	Staged = contract.Staged
	// Limits is [contract.Limits].
	Limits = contract.Limits
	// Counts is [contract.Counts].
	Counts = contract.Counts
	// Contact is [contract.Contact].
	Contact = contract.Contact
	// Access is [contract.Access].
	Access = contract.Access
)

// The errors that callers tell apart, with errors.Is. [contract] says what each means.
var (
	ErrNotFound      = contract.ErrNotFound
	ErrExists        = contract.ErrExists
	ErrSilent        = contract.ErrSilent
	ErrDamaged       = contract.ErrDamaged
	ErrChanged       = contract.ErrChanged
	ErrCopied        = contract.ErrCopied
	ErrUnreadable    = contract.ErrUnreadable
	ErrHeldBack      = contract.ErrHeldBack
	ErrUnavailable   = contract.ErrUnavailable
	ErrShort         = contract.ErrShort
	ErrNoCreateOnce  = contract.ErrNoCreateOnce
	ErrNoPublishOnce = contract.ErrNoPublishOnce
	ErrOnlyFolders   = contract.ErrOnlyFolders
	ErrEqualParts    = contract.ErrEqualParts
	ErrLocalStack    = contract.ErrLocalStack
)

// LocalStackVariable is [contract.LocalStackVariable].
const LocalStackVariable = contract.LocalStackVariable

// Hash is [contract.Hash].
func Hash(parts ...[]byte) string { return contract.Hash(parts...) }

// Absolute is [contract.Absolute].
func Absolute(url string) string { return contract.Absolute(url) }

// Canonical is [contract.Canonical].
func Canonical(url string) string { return contract.Canonical(url) }
