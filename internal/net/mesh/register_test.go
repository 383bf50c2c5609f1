package mesh

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/net/rendezvous"
)

func TestARendezvousThatIsOnlySilentIsNamedAfterAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, began := &Mesh{client: new(rendezvous.Client), status: new(status)}, time.Now()
		err := m.awaitRegistration()
		if !errors.Is(err, ErrUnregistered) || !strings.HasSuffix(err.Error(), "has not answered") || time.Since(began) != registerTimeout {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
