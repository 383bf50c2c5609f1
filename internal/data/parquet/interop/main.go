// Command interop copies Parquet files through every stage of packages parquet
// and columnar, for check.py, which has other programs write the inputs and judge
// the outputs. A copy is sealed after each of its ranges, and what it had after the fourth is left beside it, as NAME.prefix.
//
//	interop IN-DIRECTORY OUT-DIRECTORY CODEC
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/store"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: interop IN-DIRECTORY OUT-DIRECTORY CODEC")
	}
	ctx := context.Background()
	in, err := store.Open(ctx, os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	objects, err := in.List(ctx, "")
	if err != nil {
		log.Fatal(err)
	}
	for _, o := range objects {
		f, err := parquet.Open(ctx, in, o)
		if err == nil {
			err = copyFile(ctx, f, filepath.Join(os.Args[2], o.Key), parquet.Codec(os.Args[3]))
		}
		if err != nil {
			fmt.Println(err)
		}
	}
}

func copyFile(ctx context.Context, f *parquet.File, path string, codec parquet.Codec) (err error) {
	out, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	w, err := parquet.NewWriter(out, f.Schema, parquet.WriteOptions{Codec: codec, GroupBytes: 4 << 20, FooterChecksum: true})
	if err != nil {
		return err
	}
	const ranges = 7
	groups := w.NewRowGroupWriter()
	for i := range int64(ranges) {
		r := f.Read(ctx, f.Rows*i/ranges, f.Rows*(i+1)/ranges, parquet.ReadOptions{Window: 4 << (3 * i), Encoded: i%3 > 0})
		err := copyRows(groups, r, f.Schema, i%2 == 0)
		r.Close()
		if err = errors.Join(err, groups.Flush(), w.Seal()); err == nil && i == 3 {
			err = copyAsItIs(path+".prefix", path)
		}
		if err != nil {
			return err
		}
	}
	return w.Close()
}

func copyAsItIs(to, from string) error {
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return os.WriteFile(to, data, 0o666)
}

func copyRows(w *parquet.RowGroupWriter, r *parquet.Reader, s *columnar.Schema, compress bool) error {
	b, scatter := columnar.NewBatch(s), columnar.NewScatter(1)
	for {
		if err := r.Next(b); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		rows := make([]int32, b.Rows())
		for i := range rows {
			rows[i] = int32(i)
		}
		scatter.Add(b, rows, make([]int32, len(rows)))
		b.Reset()
		if err := errors.Join(b.AppendFrame(scatter.Take(0, compress)), w.Write(b)); err != nil {
			return err
		}
	}
}
