package deploy

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"

	"lockstep/internal/awserror"
	"lockstep/internal/platform/launch"
	"lockstep/store"
)

// updateTimeout is far more than the seconds that Lambda takes to install new code.
const updateTimeout = 5 * time.Minute

var architectures = map[Arch]types.Architecture{AMD64: types.ArchitectureX8664, ARM64: types.ArchitectureArm64}

// Target is where a function's code goes.
type Target struct {
	// Zip, if set, is the URL of the file to write.
	Zip string
	// Function, if set, is the name or ARN of the function whose code is replaced, or several with commas between them.
	Function string
	// Arch is AMD64 by default. Choose ARM64 for a function on Graviton.
	Arch Arch
}

// Deploy returns the size of the zip, once new invocations would run it.
func (t Target) Deploy(ctx context.Context, code *Code) (size int, err error) {
	packed, err := code.zip()
	if err == nil && t.Zip != "" {
		err = t.write(ctx, packed)
	}
	if err != nil || t.Function == "" {
		return len(packed), err
	}
	for _, function := range launch.Functions(t.Function) {
		if err := t.update(ctx, function, packed, code.runtime()); err != nil {
			return len(packed), fmt.Errorf("replacing the code of function %q: %w", function, err)
		}
	}
	return len(packed), nil
}

func (t Target) write(ctx context.Context, packed []byte) error {
	directory, name := path.Split(store.Absolute(t.Zip))
	s, err := store.Open(ctx, directory)
	if err != nil {
		return err
	}
	return s.Put(ctx, name, packed)
}

func (t Target) update(ctx context.Context, name string, packed []byte, runtime types.Runtime) error {
	settings, err := config.LoadDefaultConfig(ctx)
	if err != nil {
		return err
	}
	update := &lambda.UpdateFunctionCodeInput{FunctionName: &name, Architectures: []types.Architecture{architectures[t.Arch]}}
	if object, inS3 := strings.CutPrefix(store.Absolute(t.Zip), "s3://"); inS3 {
		bucket, key, _ := strings.Cut(object, "/")
		update.S3Bucket, update.S3Key = &bucket, &key
	} else {
		update.ZipFile = packed
	}
	client := lambda.NewFromConfig(settings)
	wait := func() error {
		return lambda.NewFunctionUpdatedV2Waiter(client).Wait(ctx, &lambda.GetFunctionInput{FunctionName: &name}, updateTimeout)
	}
	function, err := client.UpdateFunctionCode(ctx, update)
	if err == nil {
		err = wait()
	}
	if err != nil || function.Runtime == runtime && (runtime == types.RuntimeProvidedal2023 || aws.ToString(function.Handler) == handler) {
		return err
	}
	change := &lambda.UpdateFunctionConfigurationInput{FunctionName: &name, Runtime: runtime, Handler: new(handler)}
	if _, err := client.UpdateFunctionConfiguration(ctx, change); err != nil {
		return err
	}
	return wait()
}

// askTimeout is how long a job waits to learn its function's processor. It keeps asking meanwhile.
const askTimeout, longestPause = 10 * time.Second, time.Second

// ArchOf returns the processor of a list of functions, or "" if Lambda does not say. Beside an error, it returns that of the first.
func ArchOf(ctx context.Context, functions string) (first Arch, _ error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	settings, err := config.LoadDefaultConfig(ctx)
	if err != nil {
		return "", err
	}
	client := lambda.NewFromConfig(settings, func(o *lambda.Options) {
		o.Retryer = retry.AddWithMaxAttempts(retry.AddWithMaxBackoffDelay(retry.NewStandard(), longestPause), int(askTimeout/longestPause))
	})
	for _, function := range launch.Functions(functions) {
		own, err := architecturesOf(ctx, client, function)
		if err != nil {
			return first, fmt.Errorf("asking for the processor of function %q: %w", function, err)
		}
		for arch, name := range architectures {
			if !slices.Contains(own, name) {
				continue
			}
			if first = cmp.Or(first, arch); first != arch {
				return first, fmt.Errorf("function %q has another processor than the first", function)
			}
		}
	}
	return first, nil
}

// architecturesOf needs either of two rights. A job's role has the first, and that of deploy the second.
func architecturesOf(ctx context.Context, client *lambda.Client, function string) ([]types.Architecture, error) {
	answer, err := client.GetFunctionConfiguration(ctx, &lambda.GetFunctionConfigurationInput{FunctionName: &function})
	if err == nil {
		return answer.Architectures, nil
	}
	if awserror.MayPass(err) {
		return nil, err
	}
	whole, second := client.GetFunction(ctx, &lambda.GetFunctionInput{FunctionName: &function})
	if second != nil || whole.Configuration == nil || len(whole.Configuration.Architectures) == 0 {
		return nil, cmp.Or(second, err)
	}
	return whole.Configuration.Architectures, nil
}

func (c *Code) runtime() types.Runtime {
	if c.python == "" {
		return types.RuntimeProvidedal2023
	}
	return types.Runtime("python" + c.python)
}
