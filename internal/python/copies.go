package python

import (
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"lockstep"
	"lockstep/store"
)

// A step opens a path on its worker's machine, which may have other files there than the coordinator's: an old
// copy, or none. So each worker tells the plan what it has. A copy is as good as the files themselves if it has their bytes.

// A localInput describes the files of a declared input that are not in a bucket.
type localInput struct {
	// Declared is its place in Args.Inputs.
	Declared int
	// URLs name the files. An @FILE is one localInput, and what it lists is another.
	URLs packedURLs
	// Sizes is a hash of their names and sizes, and Versions of their versions, which no copy shares.
	Sizes, Versions string
	// IsList says that it is an @FILE. A worker may lack that, since r.read does not need it.
	IsList bool
}

// packedURLs are compressed, since every plan has them and a list may be long.
type packedURLs []byte

func pack(urls []string) packedURLs {
	return s2.EncodeSnappyBetter(nil, []byte(strings.Join(urls, "\x00")))
}

func (p packedURLs) unpack() []string {
	joined, _ := s2.Decode(nil, p) // Without them no file is found, which fails the job.
	return strings.Split(string(joined), "\x00")
}

func (l inputFiles) localInputs() (all []localInput) {
	add := func(in localInput, files []store.Object) {
		files = slices.DeleteFunc(slices.Clone(files), func(o store.Object) bool { return !path.IsAbs(o.Key) })
		if len(files) > 0 {
			in.Sizes, in.Versions = describe(files)
			all = append(all, in)
		}
	}
	for i := range l.byInput {
		add(localInput{Declared: i, URLs: pack(l.localURLs[^i]), IsList: true}, l.lists[i])
		add(localInput{Declared: i, URLs: pack(l.localURLs[i])}, l.byInput[i])
	}
	return all
}

func describe(files []store.Object) (sizes, versions string) {
	var s, v []byte
	for _, f := range files {
		s, v = fmt.Appendln(s, f.Key, f.Size), fmt.Appendln(v, f.Key, f.Version)
	}
	return store.Hash(s), store.Hash(v)
}

// contentsOf returns a hash of some local files' bytes.
func contentsOf(ctx context.Context, files []store.Object) (string, error) {
	sum := xxh3.New()
	for _, o := range files {
		file, err := os.Open(o.Key)
		if err != nil {
			return "", err
		}
		stop := context.AfterFunc(ctx, func() { file.Close() })
		_, err = io.Copy(sum, file)
		stop()
		file.Close()
		if err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("%x", sum.Sum128().Bytes()), nil
}

// An inputCopy is what a worker has in place of a localInput.
type inputCopy struct {
	// Local is its place in watch.Local.
	Local int
	// Contents is empty if even the names or the sizes differ.
	Contents string
}

// ownInputs is what a worker found when it last looked at the local inputs.
type ownInputs struct {
	versions string
	marks    store.Marks
	copies   []inputCopy
}

// look reports whether a step may have seen other files than those of the first look.
func (own *ownInputs) look(ctx context.Context, directory string, wanted []localInput) (touched bool, _ error) {
	now, isFirst := ownInputs{copies: own.copies}, own.versions == ""
	for i, in := range wanted {
		files, marks := listLocal(ctx, directory, in.URLs)
		sizes, versions := describe(files)
		now.versions += versions
		now.marks.Add(marks)
		if !isFirst || versions == in.Versions || in.IsList && len(files) == 0 {
			continue
		}
		other := inputCopy{Local: i}
		if sizes == in.Sizes {
			var err error
			if other.Contents, err = contentsOf(ctx, files); err != nil {
				return false, err
			}
		}
		now.copies = append(now.copies, other)
	}
	touched, *own = !isFirst && (now.versions != own.versions || now.marks.TouchedSince(own.marks)), now
	return touched, ctx.Err()
}

// listLocal returns the files of a localInput. What cannot be listed is missing.
func listLocal(ctx context.Context, directory string, urls packedURLs) (files []store.Object, marks store.Marks) {
	for _, url := range urls.unpack() {
		objects, marked, _ := listDeclared(ctx, directory, url)
		files = append(files, objects...)
		marks.Add(marked)
	}
	return files, marks
}

// checkCopies fails if a rank has other bytes than the job's inputs have.
func (w *watch) checkCopies(ctx context.Context, args Args, reports []stepReport) error {
	for rank, report := range reports {
		for _, other := range report.Copies {
			in := w.Local[other.Local]
			if other.Contents != "" && !slices.Contains(w.Copies, other) {
				files, _ := listLocal(ctx, w.Directory, in.URLs)
				contents, err := contentsOf(ctx, files)
				if err != nil {
					return err
				}
				w.Copies = append(w.Copies, inputCopy{other.Local, contents})
			}
			if !slices.Contains(w.Copies, other) {
				return lockstep.Fatal(fmt.Errorf("rank %d, on %s, does not have the same files in %s as the machine that submitted the job: "+
					"give every node those files at the same paths, or put them on S3", rank, report.Host, args.Inputs[in.Declared]))
			}
		}
	}
	return nil
}
