package stores

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"lockstep/store"
	"lockstep/test/command"
	"lockstep/test/s3server"
)

// A gate sees a request first, and may change it. It reports whether it has answered in the server's place.
type gate func(http.ResponseWriter, *http.Request) bool

// behind serves the server's one bucket under any name, and returns the settings that lead there.
func behind(t *testing.T, endpoint string, g gate) []string {
	target, _ := url.Parse(endpoint)
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	account := aws.Credentials{AccessKeyID: s3server.AccessKey, SecretAccessKey: s3server.SecretKey}
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(target)
		r.Out.URL.Path = strings.Replace(r.In.URL.Path, bucketOf(r.In), s3server.Bucket, 1)
		r.Out.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		r.Out.Header.Del("X-Amz-Security-Token")
		query := r.Out.URL.Query()
		maps.DeleteFunc(query, func(name string, _ []string) bool { return strings.HasPrefix(name, "X-Amz-") }) // of a presigned request
		r.Out.URL.RawQuery = query.Encode()
		signer.SignHTTP(r.In.Context(), account, r.Out, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now())
	}}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !g(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(front.Close)
	return append(s3server.Env(front.URL), "AWS_SESSION_TOKEN=our-token")
}

func bucketOf(r *http.Request) string { return strings.Split(r.URL.Path, "/")[1] }

func refuse(w http.ResponseWriter, status int, code, message string) bool {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
	return true
}

func expect(t *testing.T, r command.Result, status int, phrase string) {
	t.Helper()
	if r.Status != status || !strings.Contains(r.Stdout+r.Stderr, phrase) {
		t.Errorf("want status %d and %q from %s", status, phrase, r)
	}
}

func across(verb, left, right, out string, flags ...string) []string {
	return append([]string{
		verb, "--left", "s3://" + left + "/old/variants", "--right", "s3://" + right + "/old/samples", "--on", "sample_id", "--out", "s3://" + out, "--memory", "1GiB",
	}, flags...)
}

func TestEachBucketIsAskedInItsOwnWayAndNoWorkerInTheWrongRegion(t *testing.T) {
	var redirects, forbidden atomic.Int64
	env := behind(t, nights(t), func(w http.ResponseWriter, r *http.Request) bool {
		name, whole := bucketOf(r), fmt.Sprint(r.URL, r.Header)
		hasCredentials := strings.Contains(whole, "Credential=") || strings.Contains(whole, "our-token")
		region := map[string]string{"paid": "eu-west-2", "ours": "us-west-2"}[name]
		switch {
		case region != "" && hasCredentials && !strings.Contains(whole, region):
			redirects.Add(1)
			w.Header().Set("X-Amz-Bucket-Region", region)
			return refuse(w, 301, "PermanentRedirect", "")
		case hasCredentials == (name == "open"), (r.Header.Get("X-Amz-Request-Payer") == "requester") != (name == "paid"):
			forbidden.Add(1)
			return refuse(w, 403, "AccessDenied", "")
		}
		return false
	})
	const workers = 12
	flags, many := []string{"--unsigned-bucket", "open", "--requester-pays-bucket", "paid"}, fmt.Sprint("--workers=", workers)
	for _, line := range [][]string{
		across("join", "open", "paid", "ours/out", "--dry-run"),
		across("join", "open", "paid", "ours/out", many),
		across("join", "open", "paid", "ours/out", many, "--overwrite"),
		across("verify", "open", "paid", "open/out"),
		across("verify", "open", "paid", "ours/out", many),
		{"sql", "--table", "t=s3://open/old/samples", "--out", "s3://paid/count", "--memory=1GiB", many, "SELECT max(sample_id) FROM t"},
		{"status", "--out", "s3://open/out"},
		{"report", "s3://paid/out", "--html", t.TempDir() + "/page.html"},
	} {
		command.Succeed(t, env, append(line, flags...)...)
		if n := redirects.Swap(0); n >= workers || forbidden.Load() > 0 {
			t.Fatalf("%v had %d requests sent on, and %d forbidden", line, n, forbidden.Load())
		}
	}

	for phrase, line := range map[string][]string{
		"--unsigned-bucket open;":               across("join", "open", "ours", "ours/not"),
		"--requester-pays-bucket paid)":         across("join", "paid", "ours", "ours/not"),
		"leave out --unsigned-bucket paid":      across("join", "paid", "ours", "ours/not", "--unsigned-bucket=paid"),
		"cannot be written without credentials": across("join", "ours", "ours", "open/not", flags...),
		"is no bucket's name":                   across("verify", "open", "ours", "ours/out", "--unsigned-bucket=s3://open"),
		"not as both":                           across("join", "open", "ours", "ours/not", append(flags, "--unsigned-bucket=paid")...),
	} {
		expect(t, command.Run(t, env, line...), 2, phrase)
	}
	nobody := append(env, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_SHARED_CREDENTIALS_FILE=/dev/null", "AWS_CONFIG_FILE=/dev/null")
	expect(t, command.Run(t, nobody, across("verify", "open", "open", "open/out")...), 2, "try --unsigned-bucket open")
	command.Succeed(t, nobody, across("verify", "open", "open", "open/out", flags...)...)
}

func TestARedirectThatLeadsNowhereSaysWhatToSet(t *testing.T) {
	var turn atomic.Int64
	env := behind(t, nights(t), func(w http.ResponseWriter, r *http.Request) bool {
		region, isMoved := map[string]string{
			"unnamed": "", "malformed": "a.b/c", "elsewhere": "eu-west-2", "restless": fmt.Sprint("eu-west-", turn.Add(1)),
		}[bucketOf(r)]
		w.Header().Set("X-Amz-Bucket-Region", region)
		return isMoved && refuse(w, 301, "PermanentRedirect", "")
	})
	for name, phrase := range map[string]string{"unnamed": "set AWS_REGION", "malformed": "set AWS_REGION", "elsewhere": "it is in eu-west-2", "restless": "it is in eu-west-"} {
		expect(t, command.Run(t, env, across("join", name, "ours", "ours/out")...), 2, phrase)
	}
}

func TestAStoreThatCannotWorkIsNamed(t *testing.T) {
	var firstPart, isUneven sync.Map // by upload
	env := behind(t, nights(t), func(w http.ResponseWriter, r *http.Request) bool {
		query := r.URL.Query()
		upload, number := query.Get("uploadId"), query.Get("partNumber")
		switch name, completes := bucketOf(r), upload != "" && r.Method == http.MethodPost; {
		case name == "express" && query.Get("prefix") != "" && !strings.HasSuffix(query.Get("prefix"), "/"):
			return refuse(w, 400, "InvalidRequest", "This bucket does not support a prefix that does not end in a delimiter.")
		case name == "ceph" && completes:
			r.Header.Del("If-None-Match")
		case number == "1" || number == "2":
			if size, _ := firstPart.LoadOrStore(upload, r.ContentLength); size != r.ContentLength {
				isUneven.Store(upload, true)
			}
		case name == "equal" && completes:
			_, uneven := isUneven.Load(upload)
			return uneven && refuse(w, 400, "InvalidPart", "All non-trailing parts must have the same length.")
		}
		return false
	})
	doctor := func(name string) command.Result {
		return command.Run(t, env, "doctor", "--workers=2", "--memory=1GiB", "--scratch", "s3://"+name+"/doctor")
	}
	for name, phrase := range map[string]string{"express": "as S3 Express does", "ceph": "releases of Ceph"} {
		expect(t, command.Run(t, env, across("join", "ours", "ours", name+"/out", "--workers=2")...), 2, phrase)
		expect(t, doctor(name), 2, phrase)
	}
	expect(t, command.Run(t, env, across("join", "ours", "ours", "fast--use1-az4--x-s3/out")...), 2, "as S3 Express does")
	expect(t, doctor("equal"), 2, "as Cloudflare R2 does")
	expect(t, doctor("ours"), 0, "Advice")
	command.Succeed(t, env, across("join", "express", "ceph", "ours/read", "--workers=2")...)
	// All the names are one bucket, so this location has had a job.
	expect(t, command.Run(t, env, across("join", "ours", "ours", "express/read", "--workers=2", "--overwrite")...), 2, "as S3 Express does")
}

func TestANamedFileNeedsNoRightToList(t *testing.T) {
	env := behind(t, nights(t), func(w http.ResponseWriter, r *http.Request) bool {
		return bucketOf(r) == "shared" && r.URL.Query().Has("list-type") && refuse(w, 403, "AccessDenied", "Access Denied")
	})
	for _, setting := range env {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	samples, _ := store.Open(t.Context(), bucket+"/old/samples")
	files, _ := samples.List(t.Context(), "part")
	named := "s3://shared/old/samples/" + files[0].Key
	for _, verb := range []string{"join", "verify"} {
		command.Succeed(t, env, verb, "--left", "s3://ours/old/variants", "--right", named, "--on", "sample_id", "--out", "s3://ours/out", "--workers=2", "--memory=1GiB")
	}
	if found, _, err := store.ListMarked(t.Context(), named); len(found) != 1 { // as for a program's declared input
		t.Errorf("it lists as %v: %v", found, err)
	}
	out, _ := store.Open(t.Context(), "s3://ours/out")
	made, _ := out.List(t.Context(), "part")
	var list []byte
	for _, o := range made {
		list = fmt.Appendf(list, "s3://shared/out/%s\n", o.Key)
	}
	file := t.TempDir() + "/list"
	os.WriteFile(file, list, 0o600)
	for _, verb := range []string{"join", "verify"} {
		command.Succeed(t, env, verb, "--left", "@"+file, "--right", named, "--on", "sample_id", "--how=semi", "--out", "s3://ours/next", "--workers=2", "--memory=1GiB")
	}
	data, _ := samples.Get(t.Context(), files[0].Key)
	list = nil
	for i := range 256 { // So many would be found by listing their folder.
		samples.Put(t.Context(), fmt.Sprint("_many/", i), data)
		list = fmt.Appendf(list, "s3://shared/old/samples/_many/%d\n", i)
	}
	os.WriteFile(file, list, 0o600)
	command.Succeed(t, env, "sql", "--table", "t=@"+file, "--out", "s3://ours/count", "--workers=2", "--memory=1GiB", "SELECT max(sample_id) FROM t")
	expect(t, command.Run(t, env, across("join", "ours", "shared", "ours/not")...), 2, "permission denied")
}
