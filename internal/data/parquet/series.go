package parquet

import (
	"cmp"
	"context"
	"maps"
	"strings"
	"sync"
	"sync/atomic"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet/internal/meta"
	"lockstep/store"
)

// The bytes that are fetched in the hope that they hold the footer.
const leastGuess, firstGuess, mostGuess = 8 << 10, 64 << 10, 512 << 10

// A Series opens files that are alike. It fetches a little more of each than the largest footer so
// far, so thousands of small footers take few bytes, and large ones one request each.
// The files share what they have in common, which must not be changed. Goroutines may share it.
type Series struct {
	largest        atomic.Int64
	schemas, texts sync.Map // each by its bytes
	metadata       atomic.Pointer[map[string]string]
}

// Open reads a file's footer.
func (series *Series) Open(ctx context.Context, s store.Store, o store.Object) (*File, error) {
	f := &File{store: s, object: o}
	if err := f.readFooter(ctx, series); err != nil {
		return nil, f.explain(err)
	}
	return f, nil
}

// OpenWhole is Open for a file that Holds all of its bytes, which come in the same request.
func (series *Series) OpenWhole(ctx context.Context, s store.Store, o store.Object) (*File, error) {
	f, err := (&File{store: s, object: o}).Holding(ctx, 0, make([]byte, o.Size))
	if err != nil {
		return nil, f.explain(fetchError{err})
	}
	if err := f.readFooter(ctx, series); err != nil {
		return nil, f.explain(err)
	}
	return f, nil
}

func (series *Series) guess() int64 {
	return min(max(cmp.Or(series.largest.Load()*5/4, firstGuess), leastGuess), mostGuess)
}

func (series *Series) schemaOf(footer *meta.Footer) (*columnar.Schema, error) {
	s, err := columnar.NewSchema(footer.Schema)
	if err != nil {
		return nil, err
	}
	first, _ := series.schemas.LoadOrStore(string(s.Marshal()), s)
	return first.(*columnar.Schema), nil
}

// text returns a copy, since a part of a footer would keep the whole alive.
func (series *Series) text(s string) string {
	first, known := series.texts.Load(s)
	if !known {
		s = strings.Clone(s)
		first, _ = series.texts.LoadOrStore(s, s)
	}
	return first.(string)
}

func (series *Series) metadataOf(footer *meta.Footer) map[string]string {
	own := map[string]string{}
	for _, entry := range footer.Metadata {
		own[series.text(entry.Key)] = series.text(entry.Value)
	}
	if last := series.metadata.Load(); last != nil && maps.Equal(*last, own) {
		return *last
	}
	series.metadata.Store(&own)
	return own
}
