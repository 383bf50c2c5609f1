package join

import (
	"context"
	"encoding/json"
	"fmt"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/join/internal/table"
)

// inputs names the files of both tables.
func inputs(ctx context.Context, encoded []byte) ([]lockstep.Input, any, error) {
	var args Args
	if err := json.Unmarshal(encoded, &args); err != nil {
		return nil, nil, fmt.Errorf("reading the join's arguments: %w", err)
	}
	var files [2][]lockstep.Input
	var listed [2]*table.Listing
	listings, ctx := errgroup.WithContext(ctx)
	for i, source := range args.sources() {
		listings.Go(func() error {
			listing, err := table.List(ctx, source)
			if err != nil {
				return err
			}
			listed[i] = listing
			for _, f := range listing.Files {
				files[i] = append(files[i], lockstep.Input{Name: f.URL, Version: f.Version})
			}
			return nil
		})
	}
	err := listings.Wait()
	return append(files[0], files[1]...), listed, err
}
