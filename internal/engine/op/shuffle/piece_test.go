package shuffle

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/proto/wire"
)

func TestWhatWaitsForOnePartitionComesInPiecesOfBoundedSize(t *testing.T) {
	const batches, rows, hot = 200, 50, 3
	r := ct.Seeded(t)
	schema := ct.RandomSchema(t, r)
	b := ct.RandomBatch(r, schema, rows)
	all := make([]int32, rows)
	for row := range all {
		all[row] = int32(row)
	}
	limit := len(b.Frame(nil, 0, rows))
	for _, compress := range []bool{false, true} {
		o := newOutbox(4000, limit)
		var want []string
		var wantKeys, gotKeys []byte
		for i := range batches {
			o.rows.Add(b, all, ct.RandomRows(rows, 1, func(int32) int32 { return hot }))
			bare := bytes.Repeat([]byte{byte(i)}, limit/2+1)
			for range 3 {
				o.addKey(hot, bare)
				wantKeys = append(wantKeys, bare...)
			}
			want = append(want, ct.Spell(b)...)
		}
		got := columnar.NewBatch(schema)
		for o.waits(hot) {
			piece := o.take(hot, compress)
			message, n := piece[:len(piece)-1], 0
			if end := len(message) - 4; piece[len(message)] != 0 {
				message, n = message[:end], int(binary.LittleEndian.Uint32(message[end:]))
			}
			if len(message) > 4*limit {
				t.Fatalf("a message has %d bytes, where a batch has %d", len(message), limit)
			}
			keysAt := len(message) - max(n, 0)
			ct.Check(t, got.AppendFrame(message[:keysAt]))
			gotKeys = append(gotKeys, message[keysAt:]...)
		}
		ct.SameRows(t, ct.Spell(got), want)
		if !bytes.Equal(gotKeys, wantKeys) || o.size() != 0 {
			t.Errorf("%d of %d bytes of keys came, and %d bytes still wait", len(gotKeys), len(wantKeys), o.size())
		}
	}
}

func TestARowThatNoMessageCanCarryEndsTheJob(t *testing.T) {
	if largestMessage != wire.MaxPayload {
		t.Errorf("a message may have %d bytes, and a frame %d", largestMessage, wire.MaxPayload)
	}
	if err := CheckSize(make([]byte, largestMessage+1)); err == nil || !strings.Contains(err.Error(), "any amount of memory") {
		t.Errorf("got %v", err)
	}
}
