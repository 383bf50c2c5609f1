package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/report/event"
	"lockstep/store"
)

// A scratch object is a run of blocks, so that any range can be checked without the rest. Each has blockData bytes,
// or the last one fewer, and then a sum. That also covers the object's key and the block's number, so no block can stand for another.
//
// The logged size and hash are those of the blocks. The hash follows them too, so that a reader of any range can tell that this is the object which was logged.
const (
	blockSize = 4096
	sumSize   = 8
	blockData = blockSize - sumSize
)

func blockSum(key uint64, block int64, data []byte) uint64 {
	return xxh3.Hash(data) + key + uint64(block)*0x9e3779b97f4a7c15
}

// A scratch object of up to mostInOnePut bytes takes one request, where an upload in parts takes four. A larger
// one goes to its upload in pieces of passOnAt, which are still in the core's cache.
const mostInOnePut, passOnAt = 2 << 20, 16 * blockSize

var errScratchEnded = errors.New("the scratch object is committed or discarded already")

// A ScratchWriter streams an object that any rank may read.
type ScratchWriter struct {
	ctx     context.Context
	round   *Round
	key     string
	written int64        // without sums
	held    []byte       // ends with the open block
	hash    *xxh3.Hasher // of the blocks that are ended
	upload  store.Upload
	err     error
}

// Scratch begins an object. In a replay too, as Put does.
func (r *Round) Scratch(ctx context.Context) *ScratchWriter {
	// Its readers find any damage, so nobody needs to read it back beforehand.
	return &ScratchWriter{ctx: store.WithRecheck(ctx, store.RecheckNever), round: r, key: r.newBlob(nil).Key + joblog.PutSuffix, hash: xxh3.New()}
}

func (w *ScratchWriter) Write(p []byte) (done int, _ error) {
	for done < len(p) && w.err == nil {
		n := min(len(p)-done, blockData-int(w.written%blockData))
		w.held, w.written, done = append(w.held, p[done:done+n]...), w.written+int64(n), done+n
		if w.written%blockData != 0 {
			break
		}
		if w.endBlock(blockData); w.upload == nil && len(w.held) > mostInOnePut {
			w.upload, w.err = w.round.stage(w.ctx, w.key)
		}
		if w.upload != nil && len(w.held) >= passOnAt {
			w.passOn()
		}
	}
	return done, w.err
}

func (w *ScratchWriter) endBlock(size int) {
	w.held = binary.LittleEndian.AppendUint64(w.held, blockSum(xxh3.HashString(w.key), (w.written-1)/blockData, w.held[len(w.held)-size:]))
	_, _ = w.hash.Write(w.held[len(w.held)-size-sumSize:]) // never fails
}

func (w *ScratchWriter) passOn() {
	if _, w.err = w.upload.Write(w.held); len(w.held) > passOnAt {
		w.held = nil
	}
	w.held = w.held[:0]
}

// Flush starts to send what has been written, if that is worth a request.
func (w *ScratchWriter) Flush() {
	if w.err == nil && w.upload != nil {
		w.upload.Flush()
	}
}

// Commit makes the object durable, and a part of the checkpoint.
func (w *ScratchWriter) Commit() (joblog.Blob, error) {
	defer w.Discard()
	blob, err := w.finish()
	if err != nil {
		return joblog.Blob{}, fmt.Errorf("writing a checkpoint: %w", err)
	}
	w.round.addPut(blob)
	return blob, nil
}

func (w *ScratchWriter) finish() (joblog.Blob, error) {
	if w.err != nil {
		return joblog.Blob{}, w.err
	}
	if open := int(w.written % blockData); open > 0 {
		w.endBlock(open)
	}
	out, blocks := w.round.w.out, (w.written+blockData-1)/blockData
	blob := joblog.Blob{Key: w.key, Size: w.written + blocks*sumSize, Hash: fmt.Sprintf("xxh128:%x", w.hash.Sum128().Bytes())} // as store.Hash has it
	if w.held = append(w.held, blob.Hash...); w.upload == nil {
		return blob, out.Put(w.ctx, w.key, w.held)
	}
	w.passOn() // Finish has its error too.
	staged, err := w.upload.Finish()
	if err == nil {
		err = w.round.unlessUploadLost(w.key, out.Publish(w.ctx, staged))
	}
	return blob, err
}

// Discard gives up an object that is not committed.
func (w *ScratchWriter) Discard() {
	if w.upload != nil {
		w.upload.Abort()
	}
	w.held, w.upload, w.err = nil, nil, errScratchEnded
}

// A scratchSource is where a context's scratch objects are. Their names are relative to the output, which may have moved since the job began.
type scratchSource struct {
	out   func() (store.Store, error)
	round *Round // nil in a coordinator
}

type scratchKey struct{}

// WithScratch lets a coordinator read the scratch objects of the job that has some output location.
func WithScratch(ctx context.Context, out string) context.Context {
	return context.WithValue(ctx, scratchKey{}, scratchSource{out: sync.OnceValues(func() (store.Store, error) { return store.Open(ctx, out) })})
}

func (r *Round) withScratch(ctx context.Context) context.Context {
	return context.WithValue(ctx, scratchKey{}, scratchSource{out: func() (store.Store, error) { return r.w.out, nil }, round: r})
}

func scratchOf(ctx context.Context) (store.Store, *Round, error) {
	source, ok := ctx.Value(scratchKey{}).(scratchSource)
	if !ok {
		return nil, nil, &control.Failure{Recovery: control.Fail, Reason: "a scratch object is read with a context that is neither a step's nor a plan's"}
	}
	out, err := source.out()
	return out, source.round, err
}

// ScratchURL names an object for people.
func ScratchURL(ctx context.Context, key string) string {
	if out, _, err := scratchOf(ctx); err == nil {
		return out.URL(key)
	}
	return key
}

// ReadScratch fills p from an offset of what a ScratchWriter was given.
func ReadScratch(ctx context.Context, blob joblog.Blob, p []byte, offset int64) error {
	out, r, err := scratchOf(ctx)
	if err != nil {
		return err
	}
	if written := blob.Size - (blob.Size+blockSize-1)/blockSize*sumSize; offset < 0 || int64(len(p)) > written-offset {
		return &control.Failure{Recovery: control.Fail, Reason: fmt.Sprintf("%d bytes are read at %d of %q, which has %d", len(p), offset, blob.Key, written)}
	}
	recovery := control.RollBack
	if r != nil && joblog.PutIn(r.w.job, blob.Key).Round == r.Attempt.Round {
		recovery = control.Redo
	}
	known := false
	if r != nil {
		_, known = r.restored.Load(blob.Key)
	}
	intact, err := readBlocks(ctx, out, blob, p, offset, known)
	if err := lossOf(out, blob.Key, intact, err, recovery); err != nil || r == nil || recovery == control.Redo || len(p) == 0 {
		return err
	}
	if _, again := r.restored.LoadOrStore(blob.Key, true); !again {
		r.record(event.Event{Kind: event.Restored, Checkpoint: []event.Object{event.Object(blob)}})
	}
	return nil
}

// A read of up to mostCopied bytes goes through a buffer. A larger one takes a second request instead, and next to no memory.
const mostCopied = 1 << 20

// A read goes on to the hash if at most mostSkipped bytes lie between, which cost less than a request.
const mostSkipped = 16 * blockSize

var blockBuffers = sync.Pool{New: func() any { return new([]byte) }}

// readBlocks reports whether all blocks that p's bytes lie in have their sums. Unless the object is known to have its logged hash, it compares that too.
func readBlocks(ctx context.Context, out store.Store, blob joblog.Blob, p []byte, offset int64, known bool) (intact bool, err error) {
	if len(p) == 0 {
		return true, nil
	}
	block, skip := offset/blockData, offset%blockData
	from, to := block*blockSize, min(((offset+int64(len(p))-1)/blockData+1)*blockSize, blob.Size)
	var reading errgroup.Group
	hash, end := []byte(blob.Hash), to
	if !known && blob.Size-to <= mostSkipped {
		end = blob.Size + int64(len(hash))
	} else if !known {
		reading.Go(func() error { return store.ReadOwn(ctx, out, blob.Key, hash, blob.Size) })
	}
	var head []byte
	if len(p) > mostCopied {
		head = p[:len(p)/blockSize*blockSize]
	}
	buffer, rest := blockBuffers.Get().(*[]byte), int(end-from)-len(head)
	defer blockBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], rest)[:rest]
	if head != nil {
		reading.Go(func() error { return store.ReadOwn(ctx, out, blob.Key, head, from) })
	}
	if err := errors.Join(store.ReadOwn(ctx, out, blob.Key, *buffer, end-int64(rest)), reading.Wait()); err != nil {
		return false, err
	}
	if end > to {
		hash = (*buffer)[rest-len(hash):]
	}
	if string(hash) != blob.Hash {
		return false, nil
	}
	key := xxh3.HashString(blob.Key)
	for _, blocks := range [][]byte{head, (*buffer)[:rest-int(end-to)]} {
		for stored := range slices.Chunk(blocks, blockSize) {
			data := stored[:len(stored)-sumSize]
			if blockSum(key, block, data) != binary.LittleEndian.Uint64(stored[len(data):]) {
				return false, nil
			}
			p, block, skip = p[copy(p, data[skip:]):], block+1, 0
		}
	}
	return true, nil
}
