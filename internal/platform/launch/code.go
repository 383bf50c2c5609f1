package launch

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// ImportsHeader has the names that a Python program may import, with spaces between them.
// A lab host has no packed code, and gives the hash of those libraries in its place.
const ImportsHeader = "X-Lockstep-Imports"

// librariesTimeout lets a lab host read them from a cold disk. Once one has answered, the rest get callTimeout more.
const librariesTimeout = 30 * time.Second

// Libraries returns a text that changes whenever the libraries do that workers have for these
// Python imports: on Lambda, each function's code. Lab hosts that do not answer count for nothing.
func (l *Launcher) Libraries(ctx context.Context, imports []string) (string, error) {
	ctx, cancel := l.waitForHosts(ctx, librariesTimeout)
	defer cancel()
	type answer struct {
		code string
		err  error
	}
	ask := func(name string, options ...func(*lambda.Options)) answer {
		function, err := question(ctx, l, l.client.GetFunctionConfiguration, &lambda.GetFunctionConfigurationInput{FunctionName: &name}, options...)
		if err != nil || function.CodeSha256 == nil {
			return answer{err: err}
		}
		code := *function.CodeSha256 + string(function.Runtime)
		for _, layer := range function.Layers {
			code += " " + aws.ToString(layer.Arn)
		}
		if l.hosts != nil {
			time.AfterFunc(callTimeout, cancel)
		}
		return answer{code: code}
	}
	var codes []string
	var err error
	for _, a := range askAll(l, func(name string, options ...func(*lambda.Options)) answer {
		return ask(name, append(options, func(o *lambda.Options) {
			if l.hosts != nil {
				o.APIOptions = append(o.APIOptions, smithyhttp.SetHeaderValue(ImportsHeader, strings.Join(imports, " ")))
			}
		})...)
	}) {
		if err = cmp.Or(err, a.err); a.code != "" {
			codes = append(codes, a.code)
		} else if l.hosts == nil {
			return "", err
		}
	}
	if len(codes) == 0 {
		return "", err
	}
	slices.Sort(codes)
	return strings.Join(slices.Compact(codes), " "), nil
}
