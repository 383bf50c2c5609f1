package s3server

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// The kinds of server. `make stores` installs the last two.
const (
	Versitygw = "versitygw"
	// MinIO enforces policies, and encrypts every object with a key of its KMS.
	MinIO = "minio"
	// LocalStack's S3 is tested against recordings of AWS.
	LocalStack = "localstack"
)

var kinds = map[string]func(dir string) (*Server, error){Versitygw: Start, MinIO: startMinIO, LocalStack: startLocalStack}

// Kind returns the kind of server that S3_SERVER names, or else Versitygw.
// The others show where servers differ, and are off because they must be installed first; `make stores` turns them on. No
// gain measured; see journal/other-stores.md.
func Kind() string { return cmp.Or(os.Getenv("S3_SERVER"), Versitygw) }

// Account signs requests as the server's one account.
var Account = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
	return aws.Credentials{AccessKeyID: AccessKey, SecretAccessKey: SecretKey}, nil
})

func startMinIO(dir string) (*Server, error) { return StartMinIO(dir, "on") }

// StartMinIO takes "on" or "off" for whether it encrypts with its KMS, under which an ETag is no MD5.
func StartMinIO(dir, encryption string) (*Server, error) {
	return withBucket(serve(dir, func(address string) *exec.Cmd {
		cmd := exec.Command(inRepository("bin/minio"), "server", "--quiet", "--address", address, "--certs-dir", dir+"/certs", dir+"/data")
		cmd.Env = []string{
			"HOME=" + dir, "MINIO_ROOT_USER=" + AccessKey, "MINIO_ROOT_PASSWORD=" + SecretKey, "MINIO_BROWSER=off", "MINIO_UPDATE=off",
			"MINIO_KMS_SECRET_KEY=test:" + base64.StdEncoding.EncodeToString(make([]byte, 32)), "MINIO_KMS_AUTO_ENCRYPTION=" + encryption,
		}
		return cmd
	}))
}

func startLocalStack(dir string) (*Server, error) {
	return withBucket(serve(dir, func(address string) *exec.Cmd {
		cmd := exec.Command(inRepository("build/localstack/bin/python"), "-m", "localstack.runtime.main")
		cmd.Env = []string{
			"HOME=" + dir, "TMPDIR=" + dir, "PATH=" + os.Getenv("PATH"), "FILESYSTEM_ROOT=" + dir, "SERVICES=s3", "GATEWAY_LISTEN=" + address,
			"LS_LOG=error", "DNS_ADDRESS=0", "DISABLE_EVENTS=1", "SKIP_SSL_CERT_DOWNLOAD=1", "SKIP_INFRA_DOWNLOADS=1",
		}
		return cmd
	}))
}

// withBucket makes the bucket, as soon as a server that has just started will.
func withBucket(s *Server, err error) (*Server, error) {
	if err != nil {
		return nil, fmt.Errorf("%w (make stores installs it)", err)
	}
	client := s3.New(s3.Options{BaseEndpoint: &s.Endpoint, UsePathStyle: true, Region: "us-east-1", Credentials: Account, Retryer: aws.NopRetryer{}})
	for range 600 {
		if _, err = client.CreateBucket(context.Background(), &s3.CreateBucketInput{Bucket: new(Bucket)}); err == nil {
			return s, nil
		}
		time.Sleep(50 * time.Millisecond)
	}
	s.Close()
	return nil, err
}
