package exec

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"lockstep"
	"lockstep/internal/engine/key"
	"lockstep/join/internal/spec"
)

// receiveFunc is the receiving side of an all-to-all.
type receiveFunc = func(context.Context, *lockstep.Receiver) error

// rotation returns the ith rank to send to. Each rank begins with the next and
// ends with itself, so that senders do not all turn to the same receiver.
func rotation(r *lockstep.Round, i int) lockstep.Rank {
	return lockstep.Rank((int(r.Rank()) + 1 + i) % r.Ranks())
}

// largestMessage is the most that lockstep.Sender takes in a batch.
const largestMessage = 256 * spec.MiB

// send sends a batch, and says so if it is that rank's last.
func send(ctx context.Context, out *lockstep.Sender, to lockstep.Rank, batch []byte, last bool) error {
	if len(batch) > largestMessage { // Only one row or key makes it so large.
		return lockstep.Fatal(fmt.Errorf("a row or key of about %d MiB must go to another worker, and a message carries %d MiB at most, with any amount of memory: "+
			"leave its column out, or use --plan lookup, which sends only the keys of the larger table", len(batch)/spec.MiB, largestMessage/spec.MiB))
	}
	if last {
		return out.SendLast(ctx, to, batch)
	}
	return out.Send(ctx, to, batch)
}

// A message may end in an optional number, which is the byte 0, or else 4 bytes and a 1.
//
// The last message of a stream of requests or answers has the count of its keys or rows.
// A stream that ends without one was abandoned.
//
// Before that count, the answers have the checksum of the request that they answer. An answer names a key by its
// position, and the request may be that of an earlier worker of the rank. So the asker compares the checksum
// with that of its own: once a rank has abandoned its requests, the round's totals no longer show a difference.
//
// Rows and requests are followed by bare keys, and those by their length. A bare key has no
// row, and only tells a rank of a heavy key's grid that a table has that key: see
// skew.Router.Deciders. The rank that reads the key sends it.

const noNumber = -1

func appendNumber(message []byte, n int, present bool) []byte {
	if !present {
		return append(message, 0)
	}
	return append(binary.LittleEndian.AppendUint32(message, uint32(n)), 1)
}

// addToChecksum returns the checksum of a request that has one more message.
func addToChecksum(sum uint32, message []byte) uint32 {
	return crc32.Update(sum, crc32.IEEETable, message)
}

var errTrailer = errors.New("a message's trailer is malformed")

func cutNumber(message []byte) (rest []byte, n int, err error) {
	switch end := len(message) - 1; {
	case end >= 0 && message[end] == 0:
		return message[:end], noNumber, nil
	case end >= 4:
		return message[:end-4], int(binary.LittleEndian.Uint32(message[end-4:])), nil
	}
	return nil, 0, errTrailer
}

// keyTrailer returns the end of a message that carries some marshalled bare keys, or none.
func keyTrailer(keys []byte) []byte { return appendNumber(keys, len(keys), len(keys) > 0) }

// cutKeys returns the body of a message, and puts its bare keys in keys.
func cutKeys(message []byte, format *key.Format, keys *key.Keys) (body []byte, err error) {
	rest, n, err := cutNumber(message)
	start := len(rest) - max(n, 0)
	if err != nil || start < 0 {
		return nil, errTrailer
	}
	return rest[:start], format.Unmarshal(rest[start:], keys)
}
