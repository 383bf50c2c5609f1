package conformance

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/store"
	"lockstep/test/s3proxy"
	"lockstep/test/s3server"
)

// stagedOnDisk stages data on a new server, and finds the file that holds it.
func stagedOnDisk(t *testing.T, data []byte) (p testStore, staged store.Staged, file string) {
	if s3server.Kind() != s3server.Versitygw {
		t.Skip("only versitygw keeps a part as a plain file")
	}
	server := s3server.ForTest(t)
	s3server.Setenv(t, server.Endpoint)
	p = open(t, "s3://"+s3server.Bucket+"/out")
	staged = p.stage("file", data)
	p.expect(nil, filepath.WalkDir(server.Dir, func(name string, _ fs.DirEntry, err error) error {
		if held, _ := os.ReadFile(name); bytes.Equal(held, data) {
			file = name
		}
		return err
	}))
	return p, staged, file
}

// client is another client than ours.
func (p testStore) client() *s3.Client {
	settings, err := config.LoadDefaultConfig(p.Context())
	p.expect(nil, err)
	return s3.NewFromConfig(settings, func(o *s3.Options) { o.UsePathStyle = true })
}

func (p testStore) refusesAsDamaged(staged store.Staged) {
	p.Helper()
	p.expect(store.ErrDamaged, p.CheckStaged(p.Context(), staged))
	if err := p.Publish(p.Context(), staged); err == nil || !strings.Contains(err.Error(), "damaged") {
		p.Errorf("got %v", err)
	}
	p.lists("")
}

func TestBytesDamagedOnTheirWayToS3AreSentAgain(t *testing.T) {
	p, proxy := proxied(t)
	proxy.SetRule(firstOfEach(s3proxy.FlippedBit, "put part"))
	p.put("whole", []byte("right"))
	p.expect(nil, p.Publish(t.Context(), p.stage("staged", []byte("right"))))
	p.holds("whole", []byte("right"))
	p.holds("staged", []byte("right"))
}

func TestAPartThatLostItsEndNeverBecomesVisible(t *testing.T) {
	p, staged, file := stagedOnDisk(t, random(1000))
	p.expect(nil, os.Truncate(file, 999))
	p.refusesAsDamaged(staged)
}

func TestAPublishedFileIsReadBackToItsLastByte(t *testing.T) {
	data := random(9 << 20)
	p, staged, file := stagedOnDisk(t, data)
	data[len(data)-1] ^= 1
	p.expect(nil, os.WriteFile(file, data, 0o666))
	p.expect(store.ErrDamaged, p.Publish(t.Context(), staged))
}

// The server does not look at the bytes on its disk, so it publishes them, and only reading them
// back shows the damage. The writer's checksum goes with them, in the form that AWS's clients check.
func TestAPartDamagedOnTheServersDiskFailsItsPublishingAndItsDownload(t *testing.T) {
	p, staged, file := stagedOnDisk(t, []byte("right"))
	p.expect(nil, os.WriteFile(file, []byte("night"), 0o666))
	for range 2 { // The second is a coordinator's that has taken over.
		p.expect(store.ErrDamaged, p.Publish(t.Context(), staged))
	}
	download, err := p.client().GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(s3server.Bucket), Key: new("out/file")})
	p.expect(nil, err)
	defer download.Body.Close()
	if _, err := io.ReadAll(download.Body); err == nil || !strings.Contains(err.Error(), "checksum did not match") {
		t.Fatalf("the download ended with %v", err)
	}
}
