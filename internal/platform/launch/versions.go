package launch

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"lockstep/internal/python/library"
)

// VersionsPath is where a lab host answers an Inquiry.
const VersionsPath = "/lockstep/versions"

// Versions returns the answers of the lab hosts. It waits for the first as long as ctx lasts.
func (l *Launcher) Versions(ctx context.Context, q Inquiry) []library.Versions {
	if l.hosts == nil {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	question, _ := json.Marshal(q) // It has only strings.
	answers := make([]library.Versions, len(l.hosts.all))
	var asking sync.WaitGroup
	for i, host := range l.hosts.all {
		asking.Go(func() {
			if answers[i] = l.askVersions(ctx, host, question); answers[i] != nil {
				time.AfterFunc(callTimeout, cancel)
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(answers, func(v library.Versions) bool { return v == nil })
}

func (l *Launcher) askVersions(ctx context.Context, host string, question []byte) (answer library.Versions) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+host+VersionsPath, bytes.NewReader(question))
	if err != nil {
		return nil
	}
	reply, err := l.client.Options().HTTPClient.Do(request)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK || json.NewDecoder(reply.Body).Decode(&answer) != nil {
		return nil
	}
	return answer
}
