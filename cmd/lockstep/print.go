package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/spf13/cobra"

	"lockstep/internal/report/display"
)

// printAnswer is for a command whose only product is what it prints, and which has failed if that is lost.
// A reader that has gone, as `head` does, wanted no more.
func printAnswer(cmd *cobra.Command, write func(io.Writer)) error {
	w := bufio.NewWriter(cmd.OutOrStdout()) // It keeps the first error.
	write(display.Visible(w))
	if err := w.Flush(); err != nil && !errors.Is(err, syscall.EPIPE) {
		return fmt.Errorf("the answer could not be printed: %w", err)
	}
	return nil
}
