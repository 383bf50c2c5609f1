package exec

import (
	"bytes"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

func TestWhatWaitsForOneRankIsSentInMessagesOfBoundedSize(t *testing.T) {
	const batches, rows, hot = 200, 50, 3
	r := ct.Seeded(t)
	schema := ct.RandomSchema(t, r)
	b := ct.RandomBatch(r, schema, rows)
	limit := len(b.Frame(nil, 0, rows))
	for _, compress := range []bool{false, true} {
		o := newOutbox(4000, limit)
		var want []string
		var wantKeys, gotKeys []byte
		for i := range batches {
			o.rows.Add(b, upTo[int32](rows), ct.RandomRows(rows, 1, func(int32) int32 { return hot }))
			bare := bytes.Repeat([]byte{byte(i)}, limit/2+1)
			for range 3 {
				o.addKey(hot, bare)
				wantKeys = append(wantKeys, bare...)
			}
			want = append(want, ct.Spell(b)...)
		}
		got := columnar.NewBatch(schema)
		for o.waits(hot) {
			message, n, err := cutNumber(o.take(hot, compress))
			ct.Check(t, err)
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
