package awserror_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/config"

	"lockstep/internal/awserror"
)

// failureOf returns the error of the source of credentials that some variables name.
func failureOf(t *testing.T, variables map[string]string, options ...func(*config.LoadOptions) error) error {
	t.Helper()
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	for name, value := range variables {
		t.Setenv(name, value)
	}
	options = append(options, config.WithRegion("us-east-1"), config.WithSharedConfigFiles([]string{}), config.WithSharedCredentialsFiles([]string{}))
	cfg, err := config.LoadDefaultConfig(t.Context(), options...)
	if err != nil {
		t.Fatal(err)
	}
	if _, err = cfg.Credentials.Retrieve(t.Context()); err == nil {
		t.Fatal("the source has given credentials")
	}
	return err
}

func answering(t *testing.T, status int, body string) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, body, status) }))
	t.Cleanup(server.Close)
	return server
}

func withoutPauses(quota uint) func(*config.LoadOptions) error {
	return config.WithRetryer(func() aws.Retryer {
		return retry.NewStandard(func(o *retry.StandardOptions) {
			o.RateLimiter = ratelimit.NewTokenRateLimit(quota)
			o.Backoff = retry.BackoffDelayerFunc(func(int, error) (time.Duration, error) { return 0, nil })
		})
	})
}

func TestAContainersAgentIsWaitedForIfItThrottles(t *testing.T) {
	for status, passes := range map[int]bool{http.StatusTooManyRequests: true, http.StatusForbidden: false} {
		err := failureOf(t, map[string]string{"AWS_CONTAINER_CREDENTIALS_FULL_URI": answering(t, status, "no").URL})
		if awserror.MayPass(err) != passes {
			t.Errorf("status %d may pass: %v (%v)", status, !passes, err)
		}
	}
}

func TestASourceThatIsNotThereIsNotWaitedFor(t *testing.T) {
	gone := answering(t, http.StatusOK, "")
	gone.Close()
	if err := failureOf(t, map[string]string{"AWS_CONTAINER_CREDENTIALS_FULL_URI": gone.URL}, withoutPauses(retry.DefaultRetryRateTokens)); awserror.MayPass(err) {
		t.Errorf("this may pass: %v", err)
	}
}

func TestWhatSTSsClientRetriesMayPassEvenOnceItsQuotaIsSpent(t *testing.T) {
	token := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(token, []byte("token"), 0o600); err != nil {
		t.Fatal(err)
	}
	for code, passes := range map[string]bool{"IDPCommunicationError": true, "InvalidIdentityToken": true, "IDPRejectedClaim": false} {
		sts := answering(t, http.StatusBadRequest, fmt.Sprintf("<ErrorResponse><Error><Code>%s</Code></Error></ErrorResponse>", code))
		for _, quota := range []uint{0, retry.DefaultRetryRateTokens} {
			variables := map[string]string{"AWS_WEB_IDENTITY_TOKEN_FILE": token, "AWS_ROLE_ARN": "arn:aws:iam::000000000000:role/test", "AWS_ENDPOINT_URL_STS": sts.URL}
			if err := failureOf(t, variables, withoutPauses(quota)); awserror.MayPass(err) != passes || !strings.Contains(err.Error(), code) {
				t.Errorf("with a quota of %d, %s may pass: %v (%v)", quota, code, awserror.MayPass(err), err)
			}
		}
	}
}
