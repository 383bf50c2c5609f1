package launch

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"time"
)

// TicketVariable has the Ticket of a worker that a user's command starts. So has the first line of its standard input,
// since batch systems pass on only the one, and ssh only the other. Arguments would show it to every user of the machine.
const TicketVariable = "LOCKSTEP_TICKET"

// Ticket is what Lambda's runtime API would tell such a worker.
type Ticket struct {
	Payload json.RawMessage `json:"payload"`
	// Lifetime counts from the worker's start, however long it has been queued.
	Lifetime time.Duration `json:"lifetime"`
}

// Encode returns one word, with no comma or quote for a scheduler to trip over.
func (t Ticket) Encode() string {
	data, _ := json.Marshal(t) // The payload is JSON.
	return base64.RawURLEncoding.EncodeToString(data)
}

// TakeTicket returns this process's, if it has one, and keeps it from the processes that it starts.
func TakeTicket() (t Ticket, found bool) {
	text := os.Getenv(TicketVariable)
	_ = os.Unsetenv(TicketVariable)
	if info, err := os.Stdin.Stat(); text == "" && err == nil && info.Mode()&os.ModeCharDevice == 0 {
		text, _ = bufio.NewReader(os.Stdin).ReadString('\n') // What is cut short is no ticket.
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	found = err == nil && json.Unmarshal(data, &t) == nil
	return t, found
}

// Serve is the function of that name for the ticket's one invocation. It returns when that is done.
func (t Ticket) Serve(handler func(ctx context.Context, payload []byte) error) {
	ctx, cancel := context.WithTimeout(context.Background(), t.Lifetime)
	defer cancel()
	if err := handler(ctx, t.Payload); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
}
