package launcher

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/platform/launch"
	"lockstep/internal/python/library"
)

// Versions implements function.Elsewhere. It runs the command once more, since only that knows what its workers have.
func (h *Host) Versions(ctx context.Context, q library.Question) (library.Versions, error) {
	h.mu.Lock()
	if h.closed {
		h.mu.Unlock()
		return nil, errors.New("the job has ended")
	}
	h.running.Add(1) // Closing the server ends ctx.
	h.mu.Unlock()
	defer h.running.Done()
	if answer, err := h.ask(ctx, launch.Ticket{Question: &q}); answer != nil || err != nil {
		return answer, err
	}
	if h.Public != "" {
		return h.askForReply(ctx, q)
	}
	// Only the services' ports may be open. This machine may well have the nodes' libraries, but knows nothing else of them.
	q.Keys = slices.DeleteFunc(q.Keys, func(key string) bool { return key == library.Python || strings.HasPrefix(key, library.VariableKey("")) })
	return q.Answer(ctx)
}

// askForReply is for a command that passes on no output, such as sbatch. Its process posts the answer to a URL that only it knows.
func (h *Host) askForReply(ctx context.Context, q library.Question) (library.Versions, error) {
	port, err := net.Listen("tcp4", ":0")
	if err != nil {
		return nil, err
	}
	asking, answered := context.WithCancel(ctx) // The command may poll its queue for long after that.
	defer answered()
	path, answers, mux := "/"+rand.Text(), make(chan library.Versions, 1), http.NewServeMux()
	mux.HandleFunc("POST "+path, func(_ http.ResponseWriter, r *http.Request) {
		var answer library.Versions
		if json.NewDecoder(r.Body).Decode(&answer) == nil {
			select {
			case answers <- answer:
				answered()
			default:
			}
		}
	})
	server := http.Server{Handler: mux, ReadTimeout: queuedFor}
	go func() { _ = server.Serve(port) }()      // It ends with the server.
	defer func() { _ = server.Shutdown(ctx) }() // The process gets its reply first.
	url := "http://" + net.JoinHostPort(h.Public, strconv.Itoa(port.Addr().(*net.TCPAddr).Port)) + path
	for patience := queuedFor; ; patience *= 2 {
		if _, err := h.ask(asking, launch.Ticket{Question: &q, ReplyTo: url}); err != nil && len(answers) == 0 {
			return nil, err
		}
		select {
		case answer := <-answers:
			return answer, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(patience):
			fmt.Fprintln(h.Stderr, "Waiting for one of the launcher's nodes to say what libraries it has.")
		}
	}
}

// ask runs the command until it succeeds, and returns the answer in its output, if there is one.
func (h *Host) ask(ctx context.Context, ticket launch.Ticket) (answer library.Versions, err error) {
	hear := func(line []byte) {
		if _, text, found := bytes.Cut(line, []byte(launch.AnswerWords)); found && json.Unmarshal(text, &answer) != nil {
			answer = nil
		}
	}
	for range tries {
		var g *group
		if g, err = startGroup(h.command(ticket.Encode()), hear, func(line []byte) { _, _ = h.Stderr.Write(line) }); err == nil {
			err = g.wait(ctx)
		}
		if answer != nil || err == nil || ctx.Err() != nil {
			return answer, ctx.Err()
		}
		time.Sleep(tryPause)
	}
	return nil, err
}
