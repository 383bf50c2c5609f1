package stores

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"lockstep/store"
	"lockstep/test/command"
	"lockstep/test/s3proxy"
	"lockstep/test/s3server"
)

// watched starts a server that does not encrypt, and a proxy before it.
func watched(t *testing.T) (*s3server.Server, *s3proxy.Proxy) {
	var server *s3server.Server
	switch s3server.Kind() {
	case s3server.LocalStack:
		t.Skip("it keeps no part on its disk")
	case s3server.MinIO:
		var err error
		server, err = s3server.StartMinIO(t.TempDir(), "off")
		must(t, err)
		t.Cleanup(server.Close)
	default:
		server = s3server.ForTest(t)
	}
	proxy, err := s3proxy.Start(server.Endpoint, nil)
	must(t, err)
	t.Cleanup(proxy.Close)
	s3server.Setenv(t, proxy.Endpoint)
	return server, proxy
}

// largeParts returns the server's files that hold a full part of an unfinished upload.
func largeParts(dir string) (names []string) {
	_ = filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && strings.Contains(name, "multipart") {
			if info, err := entry.Info(); err == nil && info.Size() >= 16<<20 {
				names = append(names, name)
			}
		}
		return nil
	})
	return names
}

func flipABit(parts []string) error {
	data, err := os.ReadFile(parts[0])
	if err != nil {
		return err
	}
	data[len(data)/2] ^= 1
	return os.WriteFile(parts[0], data, 0o666)
}

// The checksums that MinIO keeps within a part do not show that it is the wrong one.
func writeOneOverAnother(parts []string) error {
	data, err := os.ReadFile(parts[0])
	return errors.Join(err, os.WriteFile(parts[1], data, 0o666))
}

func hasNoScratch(t *testing.T, s store.Store) {
	if left, err := s.ListStaged(t.Context(), store.ScratchKey); err != nil || len(left) > 0 {
		t.Errorf("the scratch uploads are %v, %v", left, err)
	}
}

func TestTheServerSumsASoundFileAndDamageOnItsDiskIsFound(t *testing.T) {
	data := make([]byte, 40<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for name, damage := range map[string]func([]string) error{"sound": nil, "flipped": flipABit, "misplaced": writeOneOverAnother} {
		t.Run(name, func(t *testing.T) {
			server, proxy := watched(t)
			s, err := store.Open(t.Context(), bucket+"/out")
			must(t, err)
			u, err := s.Stage(t.Context(), "a file")
			must(t, err)
			_, err = bytes.NewReader(data).WriteTo(u)
			must(t, err)
			staged, err := u.Finish()
			must(t, err)
			var want error
			if damage != nil {
				must(t, damage(largeParts(server.Dir)))
				want = store.ErrDamaged
			}
			if err := s.Publish(t.Context(), staged); !errors.Is(err, want) {
				t.Errorf("got %v, not %v", err, want)
			}
			for _, r := range proxy.Records() {
				if want == nil && r.Op == "get" && r.Range != "bytes=0-0" {
					t.Errorf("%s of %s is read back", r.Range, r.Key)
				}
			}
			hasNoScratch(t, s)
		})
	}
}

func TestWorkersReadALargeOutputBackIfTheServerCannotSumIt(t *testing.T) {
	if s3server.Kind() != s3server.Versitygw {
		t.Skip("MinIO takes minutes to show a flipped bit")
	}
	server, proxy := watched(t)
	command.Succeed(t, nil, "gen", "--out", bucket+"/large", "--variants", "2000000", "--samples", "300000", "--seed", "1")
	for name, test := range map[string]struct {
		copies               s3proxy.Fault
		flags                []string
		isDamaged, readsBack bool
	}{
		"summed":         {},
		"read":           {copies: s3proxy.Forbidden, readsBack: true},
		"never":          {copies: s3proxy.Forbidden, flags: []string{"--recheck", "never"}},
		"summed-damaged": {isDamaged: true},
		"read-damaged":   {copies: s3proxy.Forbidden, isDamaged: true},
	} {
		t.Run(name, func(t *testing.T) {
			var damage sync.Once
			proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
				if r.Op == "complete" && !strings.HasSuffix(r.Key, "/create-once") && test.isDamaged {
					damage.Do(func() {
						if err := flipABit(largeParts(server.Dir)); err != nil {
							t.Error(err)
						}
					})
				}
				if r.Op == "copy" {
					return test.copies
				}
				return s3proxy.None
			})
			out, file := bucket+"/"+name, filepath.Join(t.TempDir(), "report.json")
			command.Succeed(t, nil, join("large", out, append(test.flags, "--report", file)...)...)
			command.Succeed(t, nil, verify("large", out)...)
			s, err := store.Open(t.Context(), out)
			must(t, err)
			hasNoScratch(t, s)

			var r struct {
				Written int64 `json:"bytes_out"`
				Read    int64 `json:"store_bytes_read"`
				Ranks   []struct {
					Read int64 `json:"store_bytes_read"`
				}
			}
			text, err := os.ReadFile(file)
			must(t, errors.Join(err, json.Unmarshal(text, &r)))
			for _, rank := range r.Ranks {
				r.Read -= rank.Read
			}
			// What is left is the readers'. The report has no bytes of the coordinator's.
			if !test.isDamaged && (r.Read >= r.Written) != test.readsBack {
				t.Errorf("workers have read back %d bytes of %d", r.Read, r.Written)
			}
		})
	}
}
