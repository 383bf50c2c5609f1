//go:build linux

package lab

import (
	"cmp"
	"context"
	"math"
	"net"
	"net/netip"
	"net/url"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"lockstep/internal/limits"
	"lockstep/internal/proto/identity"
	"lockstep/internal/report/event"
	"lockstep/store"
)

// Lambda gives a function one vCPU for each limits.MemoryPerCore, and shows it 2 to 6.
const (
	minCPUs = 2
	maxCPUs = 6

	// busyThreadsPerCore bounds all workers' GOMAXPROCS together. With more they
	// evict each other's caches, which functions on cores of their own would not.
	busyThreadsPerCore = 2
)

type environment map[string]string

func (e environment) list() []string {
	list := make([]string, 0, len(e)+1)
	for name, value := range e {
		list = append(list, name+"="+value)
	}
	return list
}

func (sv *supervisor) workerEnvironment() (environment, error) {
	env, err := sv.environment(sv.config.Worker.Env)
	if err != nil {
		return nil, err
	}
	delete(env, identity.SecretVariable)
	cpus := min(max(int((sv.config.Memory-1)/limits.MemoryPerCore)+1, minCPUs), maxCPUs)
	share := (busyThreadsPerCore*runtime.NumCPU()-1)/max(sv.config.Workers, 1) + 1
	env["GOMAXPROCS"] = cmp.Or(env["GOMAXPROCS"], strconv.Itoa(min(cpus, share)))
	env["AWS_LAMBDA_FUNCTION_NAME"] = Function
	env["AWS_LAMBDA_FUNCTION_MEMORY_SIZE"] = strconv.FormatInt(sv.config.Memory>>20, 10)
	return env, nil
}

// environment returns the supervisor's environment plus extra, and with the AWS settings
// changed to reach the same store from inside the lab.
func (sv *supervisor) environment(extra []string) (env environment, err error) {
	env = environment{}
	for _, setting := range slices.Concat(os.Environ(), extra) {
		name, value, _ := strings.Cut(setting, "=")
		env[name] = value
	}
	delete(env, partVariable)
	if delete(env, event.PauseVariable); sv.config.Faults.Pause {
		env[event.PauseVariable] = sv.config.Faults.Pauses()
	}
	if sv.network == nil {
		return env, nil
	}
	for _, name := range []string{"HTTP_PROXY", "http_proxy"} {
		delete(env, name)
	}
	endpoint, err := url.Parse(cmp.Or(env["AWS_ENDPOINT_URL_S3"], env["AWS_ENDPOINT_URL"], configuredServer()))
	if err != nil {
		return nil, err
	}
	switch host := endpoint.Hostname(); {
	case sv.config.MultiHost != nil && !isLoopback(host):
		// Workers have a route to it.
	case endpoint.Scheme == "http":
		endpoint.Host, err = sv.storeProxy(tcpProxyPart, net.JoinHostPort(host, cmp.Or(endpoint.Port(), "80")))
		env["AWS_ENDPOINT_URL_S3"] = endpoint.String()
	default:
		// TLS needs the store's real name, which nothing in the lab can look up.
		var proxy string
		proxy, err = sv.storeProxy(httpsProxyPart, host)
		env["HTTPS_PROXY"], env["NO_PROXY"], env["no_proxy"] = "http://"+proxy, "", ""
	}
	return env, err
}

// configuredServer reads the user's settings for AWS, which may name a bundle of certificates, once for all services.
var configuredServer = sync.OnceValue(func() string { return store.Server(context.Background()) })

// workerThreads returns a worker's GOMAXPROCS.
func (sv *supervisor) workerThreads() int {
	threads, _ := strconv.Atoi(sv.workerEnv["GOMAXPROCS"])
	if threads <= 0 {
		return runtime.NumCPU() // as Go does with a setting that it cannot use
	}
	return threads
}

// workerCores returns how much CPU time a worker may use in a second.
func (sv *supervisor) workerCores() float64 {
	if !sv.config.Cloud {
		return cmp.Or(sv.config.Cores, math.Inf(1))
	}
	return cmp.Or(sv.config.Cores, min(float64(sv.config.Memory)/limits.MemoryPerCore, maxCPUs))
}

func isLoopback(host string) bool {
	address, _ := netip.ParseAddr(host)
	return host == "localhost" || address.IsLoopback()
}

// shareCPU makes all the workers on a core together weigh as much as one other
// process. In production the coordinator and the store have machines of their
// own; here a thousand workers would leave each a thirtieth of a core.
func (sv *supervisor) shareCPU(worker *process) {
	const weightPerNice = 1.25
	crowd := float64(sv.config.Workers) / float64(runtime.NumCPU())
	nice := int(math.Log(max(crowd, 1)) / math.Log(weightPerNice))
	if nice == 0 {
		return
	}
	// Each thread has a priority of its own, which those that it starts inherit.
	// The errors are of a thread that has ended, or is nicer already.
	_ = unix.Setpriority(unix.PRIO_PROCESS, worker.pid, nice)
	threads, _ := os.ReadDir("/proc/" + strconv.Itoa(worker.pid) + "/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, nice)
		}
	}
}
