// Package trial runs a join as a user would, with faults, records all that can
// be seen of it from outside, and judges the record and the answer.
package trial

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"lockstep/test/command"
	"lockstep/test/duck"
	"lockstep/test/promises"
	"lockstep/test/s3proxy"
	"lockstep/test/s3server"
)

// Fixture is what trials share. Its S3 server keeps objects as files, so the
// same data serves for a directory and for a bucket.
type Fixture struct {
	binary  string
	records string
	server  *s3server.Server
}

// NewFixture keeps data in a temporary directory, and each job's record in a
// directory under records. It builds lockstep unless binary names one.
func NewFixture(binary, records string) (f *Fixture, err error) {
	if binary == "" {
		binary, err = command.Build()
		if err != nil {
			return nil, err
		}
	}
	dir, err := os.MkdirTemp("", "trial")
	if err != nil {
		return nil, err
	}
	f = &Fixture{binary: filepath.Join(dir, "lockstep")}
	// A lab starts workers for as long as it runs, so a new build must not reach it.
	program, err := os.ReadFile(binary)
	if err == nil {
		err = os.WriteFile(f.binary, program, 0o755)
	}
	if err == nil {
		f.records, err = filepath.Abs(records)
	}
	if err == nil {
		f.server, err = s3server.Start(filepath.Join(dir, "store"))
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return f, nil
}

// Close removes all but the records that were kept.
func (f *Fixture) Close() {
	f.server.Close()
	_ = os.RemoveAll(filepath.Dir(f.binary))
	_ = os.Remove(f.records) // if it is empty
}

func (f *Fixture) path(key string) string { return filepath.Join(f.server.Dir, s3server.Bucket, key) }

func s3URL(key string) string { return "s3://" + s3server.Bucket + "/" + key }

// Data is two tables, and DuckDB's answer for their join.
type Data struct {
	// Dir has the tables, variants and samples.
	Dir  string
	Want duck.Digest

	fixture *Fixture
	name    string
	gen     []string
	shape   duck.Join // without its tables
	query   string    // if not empty, it takes the place of the join
}

// Generate makes the nightly workload.
func (f *Fixture) Generate(ctx context.Context, name string, variants int, seed uint64, flags ...string) (*Data, error) {
	d := &Data{Dir: f.path(name), fixture: f, name: name}
	d.gen = append([]string{"gen", "--variants", strconv.Itoa(variants), "--samples", strconv.Itoa(variants * 3 / 20)}, flags...)
	err := d.generate(ctx, name, seed)
	if err == nil {
		d.Want, err = d.join().Digest()
	}
	return d, err
}

// FromSQL makes the tables from two queries, which both have a sample_id.
// Options are for DuckDB's COPY.
func (f *Fixture) FromSQL(name, variants, samples, options string) (*Data, error) {
	return f.FromSQLAs(duck.Join{}, name, variants, samples, options)
}

// FromSQLAs is FromSQL and then Shaped, for tables whose inner join may be far too large.
func (f *Fixture) FromSQLAs(shape duck.Join, name, variants, samples, options string) (d *Data, err error) {
	d = &Data{Dir: f.path(name), fixture: f, name: name, shape: shape}
	for dir, query := range map[string]string{d.join().Left: variants, d.join().Right: samples} {
		target := dir + "/part-00000.parquet"
		if strings.Contains(options, "ROW_GROUPS_PER_FILE") {
			target = dir
		}
		err = errors.Join(err, os.MkdirAll(dir, 0o777), duck.Exec("SET preserve_insertion_order = false",
			fmt.Sprintf("COPY (%s) TO %s (%s)", query, duck.Quote(target), options)))
	}
	if err == nil {
		d.Want, err = d.join().Digest()
	}
	return d, err
}

func (d *Data) join() duck.Join {
	j := d.shape
	j.Left, j.Right = d.Dir+"/variants", d.Dir+"/samples"
	if j.On == nil {
		j.On = []string{"sample_id"}
	}
	return j
}

// How returns the kind of join, as --how names it.
func (d *Data) How() string { return cmp.Or(d.shape.How, "inner") }

// As returns the same tables for another kind of join, as --how names it.
func (d *Data) As(how string) (*Data, error) {
	shape := d.shape
	shape.How = how
	return d.Shaped(shape)
}

// Shaped returns the same tables for a join with the kind, keys and columns of shape.
func (d *Data) Shaped(shape duck.Join) (_ *Data, err error) {
	other := *d
	other.shape = shape
	other.Want, err = other.join().Digest()
	return &other, err
}

// Unmatched returns DuckDB's count of the rows of each table that have no partner.
func (d *Data) Unmatched() (u Unmatched, err error) {
	j := d.join()
	var equal []string
	for _, key := range j.On {
		left, right, _ := strings.Cut(key, "=")
		equal = append(equal, fmt.Sprintf("l.%s = r.%s", left, cmp.Or(right, left)))
	}
	count := func(of, without string) (int64, error) {
		return duck.Value[int64](fmt.Sprintf("SELECT count(*) FROM %s ANTI JOIN %s ON %s", of, without, strings.Join(equal, " AND ")))
	}
	left, right := duck.Filtered(j.Left, j.LeftWhere)+" l", duck.Filtered(j.Right, j.RightWhere)+" r"
	u.Left, err = count(left, right)
	if err == nil {
		u.Right, err = count(right, left)
	}
	return u, err
}

// rowsByFile returns what DuckDB finds in the footers, by both of a file's URLs.
func (d *Data) rowsByFile() (rows map[string]int64, err error) {
	text, err := duck.Value[string](fmt.Sprintf(`SELECT json_group_object(url, num_rows)::VARCHAR
		FROM parquet_file_metadata(%s), unnest([file_name, replace(file_name, %s, %s)]) _(url)`,
		duck.Quote(d.Dir+"/**/*.parquet"), duck.Quote(d.Dir), duck.Quote(s3URL(d.name))))
	if err == nil {
		err = json.Unmarshal([]byte(text), &rows)
	}
	return rows, err
}

func (d *Data) generate(ctx context.Context, name string, seed uint64) error {
	f, args := d.fixture, slices.Concat(d.gen, []string{"--out", s3URL(name), "--seed", fmt.Sprint(seed)})
	result, err := command.Wait(command.New(ctx, f.binary, s3server.Env(f.server.Endpoint), args...))
	if err == nil && result.Status != 0 {
		err = errors.New(result.String())
	}
	return err
}

// Substitute makes another seed's variants, and returns a function that puts
// them in the place of d's, which is nearly instant. Want stays.
func (d *Data) Substitute(ctx context.Context, seed uint64) (swap func() error, err error) {
	other := d.name + "-other"
	return func() error {
		files, err := filepath.Glob(d.fixture.path(other + "/variants/*.parquet"))
		for _, file := range files {
			err = errors.Join(err, os.Rename(file, filepath.Join(d.Dir, "variants", filepath.Base(file))))
		}
		return err
	}, d.generate(ctx, other, seed)
}

// Job is one output location, and every command that is run on it.
type Job struct {
	// Record is the directory with its events, requests, faults and messages.
	Record string
	// Out is the output location as a directory, also if the job uses S3.
	Out string
	// Proxy is the job's way to S3, or nil if it uses a directory.
	Proxy *s3proxy.Proxy
	// Cores, if set, are those of package cores on which its commands run.
	Cores []int

	data     *Data
	prefix   string
	args     []string
	env      []string
	requests *os.File
	runs     int
	lossy    bool
	shared   bool     // its location may have been another job's
	damaged  sync.Map // of keys
	// first is the output's files as they were when _SUCCESS was first seen.
	first map[string]string
	// replaced and replacedSuccess are the output that the job overwrites.
	replaced        []string
	replacedSuccess string
}

// NewJob prepares a join of d. Flags go to each of its commands.
func (d *Data) NewJob(name string, onS3 bool, flags ...string) (*Job, error) {
	return d.NewJobAt(name, name, onS3, flags...)
}

// NewJobAt is NewJob for a location that may be another job's as well.
func (d *Data) NewJobAt(name, location string, onS3 bool, flags ...string) (*Job, error) {
	f := d.fixture
	j := &Job{data: d, prefix: "joined/" + location + "/", Record: filepath.Join(f.records, name), shared: location != name}
	j.Out = f.path(j.prefix)
	if err := errors.Join(os.RemoveAll(j.Record), os.MkdirAll(j.Record, 0o777)); err != nil {
		return nil, err
	}
	url := f.path
	if onS3 {
		var err error
		j.requests, err = os.Create(j.file("requests.jsonl"))
		if err != nil {
			return nil, err
		}
		j.Proxy, err = s3proxy.Start(f.server.Endpoint, j.requests)
		if err != nil {
			return nil, errors.Join(err, j.requests.Close())
		}
		url, j.env = s3URL, s3server.Env(j.Proxy.Endpoint)
		if d.gen == nil { // DuckDB wrote the tables behind the server's back, so they have no ETags.
			j.env = append(j.env, "LOCKSTEP_RUN_ID=night")
		}
	}
	left, right := url(d.name+"/variants"), url(d.name+"/samples")
	work := append([]string{"join", "--left", left, "--right", right}, d.join().Flags()...)
	if d.query != "" {
		work = []string{"sql", "--table", "variants=" + left, "--table", "samples=" + right, d.query}
	}
	j.args = slices.Concat(work, []string{"--out", url(j.prefix), "--events", j.file("events.jsonl")}, flags)
	return j, nil
}

func (j *Job) file(name string) string { return filepath.Join(j.Record, name) }

// Close removes the output. It removes the record too, or else adds the log to it.
func (j *Job) Close(keepRecord bool) {
	if j.Proxy != nil {
		j.Proxy.Close()
		_ = j.requests.Close()
	}
	if keepRecord {
		logs, _ := filepath.Glob(filepath.Join(j.Out, "_lockstep", "*", "log"))
		for _, log := range logs {
			_ = os.CopyFS(j.file("log-"+filepath.Base(filepath.Dir(log))), os.DirFS(log))
		}
	} else {
		_ = os.RemoveAll(j.Record)
	}
	_ = os.RemoveAll(j.Out)
}

// Events returns the job's events so far.
func (j *Job) Events() ([]promises.Event, error) {
	events, err := promises.ReadLines[promises.Event](j.file("events.jsonl"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return events, err
}

// Damaged notes that the test has destroyed or damaged a checkpoint or a staged
// file, which the job may then compute again.
func (j *Job) Damaged(key string) { j.damaged.Store(key, true) }

// LoseUpload destroys the uploads that a request through Proxy is about, behind the server's back.
func (j *Job) LoseUpload(r s3proxy.Record) { _ = os.RemoveAll(j.DamagedUploads(r)) }

// DamagedUploads notes that a request's key is damaged, and returns the server's directory of its uploads.
func (j *Job) DamagedUploads(r s3proxy.Record) string {
	key := strings.TrimPrefix(r.Key, j.prefix)
	j.Damaged(key)
	bucket := strings.TrimSuffix(j.Out+"/", j.prefix)
	return filepath.Join(bucket, ".sgwtmp", "multipart", fmt.Sprintf("%x", sha256.Sum256([]byte(r.Key))))
}

// Overwrite makes the job replace the output that is in its location now.
func (j *Job) Overwrite() {
	j.args, j.replaced, j.replacedSuccess = append(j.args, "--overwrite"), slices.Collect(maps.Keys(j.outputFiles())), j.success()
}

// Published reports whether there is a _SUCCESS, other than one that the job is to replace.
func (j *Job) Published() bool {
	text := j.success()
	return text != "" && text != j.replacedSuccess
}

func (j *Job) success() string {
	text, _ := os.ReadFile(filepath.Join(j.Out, "_SUCCESS"))
	return string(text)
}

// claimed reports whether the location is a job's. Until then, a _SUCCESS can
// only be that of a job whose location was emptied under it.
func (j *Job) claimed() bool {
	claims, _ := filepath.Glob(filepath.Join(j.Out, "_lockstep", "claims", "*.json"))
	return len(claims) > 0
}

// outputFiles returns each file's size and time, which a rewrite would change.
func (j *Job) outputFiles() map[string]string {
	files := map[string]string{}
	_ = fs.WalkDir(os.DirFS(j.Out), ".", func(key string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() && strings.HasPrefix(key, "_") {
			return fs.SkipDir
		}
		if info, err := entry.Info(); err == nil && !entry.IsDir() && !strings.HasPrefix(key, "_") {
			files[key] = fmt.Sprint(info.Size(), info.ModTime())
		}
		return nil
	})
	return files
}

// ErrWrong is wrapped by the error for a wrong answer or a broken promise, as
// against a job that merely did not finish.
var ErrWrong = errors.New("wrong")

// Judge checks the record against the promises, and the output, if it is
// published, against DuckDB's. No command may be running.
func (j *Job) Judge() (*promises.Verdict, error) {
	events, err := j.Events()
	if err != nil {
		return nil, err
	}
	record := promises.Record{Events: [][]promises.Event{events}, Output: promises.Files{FS: os.DirFS(j.Out)}, Prefix: j.prefix, Lossy: j.lossy, Replaced: j.replaced, Damaged: map[string]bool{}}
	for key := range j.damaged.Range {
		record.Damaged[key.(string)] = true
	}
	if j.Proxy != nil {
		requests, err := promises.ReadLines[promises.Request](j.requests.Name())
		if err != nil {
			return nil, err
		}
		record.Requests = append(record.Requests, requests)
	}
	if _, err := os.Stat(filepath.Join(j.Out, "_SUCCESS")); err == nil { // A job that failed may have damaged inputs.
		if record.InputRows, err = j.data.rowsByFile(); err != nil {
			return nil, err
		}
	}
	verdict, err := promises.Judge(record)
	if err != nil {
		return nil, err
	}
	wrong := verdict.Err()
	if j.first != nil && !maps.Equal(j.first, j.outputFiles()) {
		wrong = errors.Join(wrong, errors.New("the output's files changed after _SUCCESS appeared"))
	}
	if verdict.Published {
		if got, err := j.data.digestOfOutput(j.Out); err != nil || got != j.data.Want || got.Rows != verdict.Rows {
			wrong = errors.Join(wrong, err, fmt.Errorf("the output is %+v, _SUCCESS says %d rows, and DuckDB's is %+v", got, verdict.Rows, j.data.Want))
		}
	}
	if wrong != nil {
		return verdict, fmt.Errorf("%w: %w", ErrWrong, wrong)
	}
	return verdict, nil
}
