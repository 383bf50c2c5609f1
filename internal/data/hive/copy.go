package hive

import "lockstep/internal/data/parquet"

// Codec returns that of the files.
func (w *Writer) Codec() parquet.Codec { return w.options.Codec }

// Copy is parquet.RowGroupWriter.Copy. It does nothing in a partitioned output, whose row groups are not the input's.
func (s *Stream) Copy(rows *parquet.Stored, from []int, slack float64) error {
	if len(s.writer.layout.InPath) > 0 {
		return nil
	}
	q, err := s.queueOf(nil, 0)
	if err == nil {
		err = s.turnTo(q)
	}
	if err != nil {
		return err
	}
	return s.encoder.Copy(rows, from, slack)
}
