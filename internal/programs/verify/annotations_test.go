package verify_test

import (
	"errors"
	"testing"

	"github.com/parquet-go/parquet-go"

	"lockstep/internal/programs/verify"
)

// These schemas are from pyarrow. They have a key that is a duration, or an integer key and a list of durations.
const (
	keyInMillis    = "/////3AAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAUAAAAEAAUAAgABgAHAAwAAAAQABAAAAAAAAESEAAAABgAAAAEAAAAAAAAAAMAAABrZXkABAAEAAQAAAAAAAAA"
	keyInSeconds   = "/////3gAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAUAAAAEAAUAAgABgAHAAwAAAAQABAAAAAAAAESEAAAABwAAAAEAAAAAAAAAAMAAABrZXkAAAAGAAgABgAGAAAAAAAAAAAAAAA="
	waitsInMillis  = "/////9gAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAIAAABwAAAABAAAAKj///8AAAEMFAAAABwAAAAEAAAAAQAAABQAAAAFAAAAd2FpdHMAAADY////1P///wAAARIQAAAAHAAAAAQAAAAAAAAABAAAAGl0ZW0AAAAABAAEAAQAAAAQABQACAAGAAcADAAAABAAEAAAAAAAAQIQAAAAHAAAAAQAAAAAAAAAAwAAAGtleQAIAAwACAAHAAgAAAAAAAABQAAAAAAAAAA="
	waitsInSeconds = "/////+AAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAIAAAB4AAAABAAAAKD///8AAAEMFAAAACAAAAAEAAAAAQAAABgAAAAFAAAAd2FpdHMAAAAEAAQABAAAAND///8AAAESEAAAABwAAAAEAAAAAAAAAAQAAABpdGVtAAAGAAgABgAGAAAAAAAAABAAFAAIAAYABwAMAAAAEAAQAAAAAAABAhAAAAAcAAAABAAAAAAAAAADAAAAa2V5AAgADAAIAAcACAAAAAAAAAFAAAAAAAAAAA=="
)

func arrowSchema(text string) parquet.WriterOption {
	return parquet.KeyValueMetadata("ARROW:schema", text)
}

func TestAnOutputThatLostTheUnitOfADurationIsWrong(t *testing.T) {
	for _, how := range []verify.Kind{"inner", "right", "full"} {
		job, rows := newJob(t), []keyRow{{1}}
		job.How = how
		write(t, job.Left+"/a.parquet", rows, arrowSchema(keyInMillis))
		write(t, job.Right+"/keys.parquet", rows, arrowSchema(keyInMillis))
		wantWrong(t, job, rows)
		job.RowsOnly = true // another engine need not keep it
		wantRight(t, job, rows)
	}
}

func TestAColumnWithNoValuesNeedNotKeepItsUnit(t *testing.T) {
	job := newJob(t)
	write(t, job.Left+"/a.parquet", []keyRow{}, arrowSchema(keyInMillis))
	write(t, job.Right+"/keys.parquet", []keyRow{}, arrowSchema(keyInMillis))
	wantRight(t, job, []keyRow{})
}

func TestAnOutputThatGivesTheSameNumbersAnotherUnitIsWrong(t *testing.T) {
	type waitsRow struct {
		Key   int64   `parquet:"key"`
		Waits []int64 `parquet:"waits,list"`
	}
	flat, nested := newJob(t), newJob(t)
	keys, waits := []keyRow{{1}}, []waitsRow{{1, []int64{5}}}
	write(t, flat.Left+"/a.parquet", keys, arrowSchema(keyInMillis))
	write(t, flat.Right+"/keys.parquet", keys, arrowSchema(keyInMillis))
	write(t, nested.Left+"/a.parquet", waits, arrowSchema(waitsInMillis))
	for want, schemas := range map[error][2]string{nil: {keyInMillis, waitsInMillis}, verify.ErrWrong: {keyInSeconds, waitsInSeconds}} {
		write(t, flat.Out+"/a.parquet", keys, arrowSchema(schemas[0]))
		write(t, nested.Out+"/a.parquet", waits, arrowSchema(schemas[1]))
		for _, job := range []verify.Job{flat, nested} {
			job.RowsOnly = true
			if _, err := verify.Check(t.Context(), job); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	}
}

type optionalKeyRow struct {
	Key *int64 `parquet:"key,optional"`
}

func TestAColumnOfNullsNeedNotKeepItsMeaning(t *testing.T) {
	job, rows := newJob(t), []optionalKeyRow{{}}
	job.How = "anti"
	write(t, job.Left+"/a.parquet", rows, arrowSchema(keyInMillis))
	write(t, job.Right+"/keys.parquet", []keyRow{{1}}, arrowSchema(keyInMillis))
	wantRight(t, job, rows)
}

// These have an integer key with the extension ours.label, and with pandas.period.
const (
	keyWithALabel = "/////wABAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAYAAAAAAASABgACAAGAAcADAAAABAAFAASAAAAAAABAhQAAACgAAAACAAAABAAAAAAAAAAAwAAAGtleQACAAAARAAAAAQAAADM////EAAAAAQAAAACAAAAe30AABgAAABBUlJPVzpleHRlbnNpb246bWV0YWRhdGEAAAAACAAMAAQACAAIAAAAGAAAAAQAAAAKAAAAb3Vycy5sYWJlbAAAFAAAAEFSUk9XOmV4dGVuc2lvbjpuYW1lAAAAAAgADAAIAAcACAAAAAAAAAFAAAAA"
	keyInMonths   = "/////xABAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAYAAAAAAASABgACAAGAAcADAAAABAAFAASAAAAAAABAhQAAACwAAAACAAAABAAAAAAAAAAAwAAAGtleQACAAAAUAAAAAQAAADA////HAAAAAQAAAANAAAAeyJmcmVxIjogIk0ifQAAABgAAABBUlJPVzpleHRlbnNpb246bWV0YWRhdGEAAAAACAAMAAQACAAIAAAAHAAAAAQAAAANAAAAcGFuZGFzLnBlcmlvZAAAABQAAABBUlJPVzpleHRlbnNpb246bmFtZQAAAAAIAAwACAAHAAgAAAAAAAABQAAAAA=="
)

func TestAnotherEngineMayAddAnExtensionThatChangesNoValue(t *testing.T) {
	job, rows := newJob(t), []keyRow{{1}}
	job.RowsOnly = true
	write(t, job.Left+"/a.parquet", rows)
	write(t, job.Right+"/keys.parquet", rows)
	for want, schema := range map[error]string{nil: keyWithALabel, verify.ErrWrong: keyInMonths} {
		write(t, job.Out+"/a.parquet", rows, arrowSchema(schema))
		if _, err := verify.Check(t.Context(), job); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAKeyOfNullsIsComparedWhateverItsFilesSayThatItMeans(t *testing.T) {
	type narrowKeyRow struct {
		Key *int32 `parquet:"key,optional"`
	}
	job := newJob(t)
	job.How = "anti"
	write(t, job.Left+"/a.parquet", []narrowKeyRow{{}})
	write(t, job.Left+"/b.parquet", []optionalKeyRow{{}}, arrowSchema(keyInMillis))
	write(t, job.Right+"/keys.parquet", []keyRow{{1}}, arrowSchema(keyInMillis))
	wantRight(t, job, []optionalKeyRow{{}, {}})
	wantWrong(t, job, []optionalKeyRow{{}})
}

// This has an integer key, and pandas' intervals of int64 that are closed on the right.
const bandsOfIntegers = "/////9ABAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAIAAABsAQAAGAAAAAAAEgAYAAgABgAHAAwAAAAQABQAEgAAAAAAAQ0cAAAA0AAAAAgAAAAcAAAAAgAAAPQAAADAAAAABAAAAGJhbmQAAAAAAgAAAEwAAAAEAAAAxP///xwAAAAEAAAADwAAAHBhbmRhcy5pbnRlcnZhbAAUAAAAQVJST1c6ZXh0ZW5zaW9uOm5hbWUAAAAACAAMAAQACAAIAAAANAAAAAQAAAAnAAAAeyJzdWJ0eXBlIjogImludDY0IiwgImNsb3NlZCI6ICJyaWdodCJ9ABgAAABBUlJPVzpleHRlbnNpb246bWV0YWRhdGEAAAAABAAEAAQAAACg////AAABAhAAAAAYAAAABAAAAAAAAAAFAAAAcmlnaHQAAACU////AAAAAUAAAADQ////AAABAhAAAAAYAAAABAAAAAAAAAAEAAAAbGVmdAAAAADE////AAAAAUAAAAAQABQACAAGAAcADAAAABAAEAAAAAAAAQIQAAAAHAAAAAQAAAAAAAAAAwAAAGtleQAIAAwACAAHAAgAAAAAAAABQAAAAA=="

func TestIntervalsMayLoseTheirExtensionOnlyToADtypeThatIsClosedAlike(t *testing.T) {
	type band struct {
		Left  int64 `parquet:"left"`
		Right int64 `parquet:"right"`
	}
	type bandRow struct {
		Key  int64 `parquet:"key"`
		Band band  `parquet:"band"`
	}
	job, rows := newJob(t), []bandRow{{1, band{0, 1}}}
	write(t, job.Left+"/a.parquet", rows, arrowSchema(bandsOfIntegers))
	for dtype, want := range map[string]error{"interval[float64, right]": nil, "interval[float64, left]": verify.ErrWrong, "object": verify.ErrWrong} {
		commit(t, job.Out, rows, parquet.KeyValueMetadata("pandas", `{"columns": [{"field_name": "band", "numpy_type": "`+dtype+`"}]}`))
		if _, err := verify.Check(t.Context(), job); !errors.Is(err, want) {
			t.Errorf("with %s: got %v, want %v", dtype, err, want)
		}
	}
}
