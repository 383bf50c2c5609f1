package proc

import (
	"io"
	"os/exec"
	"syscall"
	"testing"
)

func TestAStrangerWithADescendantsNumberIsNotSignalled(t *testing.T) {
	root := exec.CommandContext(t.Context(), "sh", "-c", "sh -c 'sleep 100 & echo; wait'; echo -n all ended")
	said, _ := root.StdoutPipe()
	stranger := exec.CommandContext(t.Context(), "sleep", "100")
	for _, cmd := range []*exec.Cmd{root, stranger} {
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
	}
	defer root.Wait()
	if _, err := said.Read([]byte{0}); err != nil {
		t.Fatal(err)
	}
	// As if a descendant had ended since it was listed, and the stranger had got its number.
	held := append(TreeOf(root.Process.Pid), stranger.Process.Pid).Descendants()
	held.Signal(syscall.SIGKILL)
	if rest, _ := io.ReadAll(said); len(held) != 2 || string(rest) != "all ended" {
		t.Errorf("%d processes were signalled, and the root said %q", len(held), rest)
	}
	_ = stranger.Process.Signal(syscall.SIGTERM)
	if _ = stranger.Wait(); stranger.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGTERM {
		t.Errorf("the stranger ended with %v", stranger.ProcessState)
	}
}
