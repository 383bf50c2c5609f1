package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
)

// Capacity returns how many workers the platform runs at once. On Lambda that is
// the function's reserved concurrency, or else what the account has not reserved.
// Several functions get equally many, so the one with the least counts for all.
// Lab hosts that do not answer count for nothing.
func (l *Launcher) Capacity(ctx context.Context) (int, error) {
	ctx, cancel := l.waitForHosts(ctx, callTimeout)
	defer cancel()
	if l.hosts != nil {
		return l.hostsCapacity(ctx)
	}
	each, unreserved := math.MaxInt32, 0
	for _, function := range l.functions {
		answer, err := question(ctx, l, l.client.GetFunctionConcurrency, &lambda.GetFunctionConcurrencyInput{FunctionName: &function})
		if err != nil {
			return 0, err
		}
		if reserved := answer.ReservedConcurrentExecutions; reserved != nil {
			each = min(each, int(*reserved))
		} else {
			unreserved++
		}
	}
	if unreserved == 0 {
		return each * len(l.functions), nil
	}
	account, err := question(ctx, l, l.client.GetAccountSettings, nil)
	if err != nil {
		return 0, err
	}
	if account.AccountLimit == nil {
		return 0, errors.New("the account's settings name no limit")
	}
	return min(each, int(aws.ToInt32(account.AccountLimit.UnreservedConcurrentExecutions))/unreserved) * len(l.functions), nil
}

func (l *Launcher) hostsCapacity(ctx context.Context) (total int, _ error) {
	capacities, errs := make([]int, len(l.hosts.all)), make([]error, len(l.hosts.all))
	var asking sync.WaitGroup
	for i, host := range l.hosts.all {
		asking.Go(func() {
			answer, err := question(ctx, l, l.client.GetFunctionConcurrency, &lambda.GetFunctionConcurrencyInput{FunctionName: &l.functions[0]}, at(host, 0))
			if err != nil {
				errs[i] = fmt.Errorf("%s: %w", host, err)
				return
			}
			capacities[i] = int(aws.ToInt32(answer.ReservedConcurrentExecutions))
		})
	}
	asking.Wait()
	for _, capacity := range capacities {
		total += capacity
	}
	if total == 0 {
		return 0, errors.Join(errs...)
	}
	return total, nil
}

// Size returns the bytes that the platform gives a worker, and how long it lets one live. Each is zero if it does not say.
// Of several functions or hosts, the least counts.
func (l *Launcher) Size(ctx context.Context) (memory int64, lifetime time.Duration) {
	ctx, cancel := l.waitForHosts(ctx, callTimeout)
	defer cancel()
	ask := func(name string, options ...func(*lambda.Options)) *lambda.GetFunctionConfigurationOutput {
		function, _ := question(ctx, l, l.client.GetFunctionConfiguration, &lambda.GetFunctionConfigurationInput{FunctionName: &name}, options...)
		return function
	}
	for _, function := range askAll(l, ask) {
		if function != nil {
			memory = leastKnown(memory, int64(aws.ToInt32(function.MemorySize))<<20)
			lifetime = leastKnown(lifetime, time.Duration(aws.ToInt32(function.Timeout))*time.Second)
		}
	}
	return memory, lifetime
}

func leastKnown[T ~int64](a, b T) T { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// HostsQuota returns the sum of the lab hosts' quotas, or zero unless all have one and say so.
func (l *Launcher) HostsQuota(ctx context.Context) (total int) {
	ctx, cancel := l.waitForHosts(ctx, callTimeout)
	defer cancel()
	for _, quota := range askAll(l, func(_ string, options ...func(*lambda.Options)) int64 {
		account, err := question(ctx, l, l.client.GetAccountSettings, nil, options...)
		if err != nil || account.AccountLimit == nil {
			return 0
		}
		return int64(account.AccountLimit.ConcurrentExecutions)
	}) {
		if quota == 0 {
			return 0
		}
		total += int(quota)
	}
	return total
}

// askAll puts a question to all lab hosts at once, or on AWS about all functions.
func askAll[T any](l *Launcher, ask func(function string, options ...func(*lambda.Options)) T) []T {
	n, nth := len(l.functions), func(i int) T { return ask(l.functions[i]) }
	if l.hosts != nil {
		n, nth = len(l.hosts.all), func(i int) T { return ask(l.functions[0], at(l.hosts.all[i], 0)) }
	}
	answers := make([]T, n)
	var asking sync.WaitGroup
	for i := range n {
		asking.Go(func() { answers[i] = nth(i) })
	}
	asking.Wait()
	return answers
}
