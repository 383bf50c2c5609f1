// Check judges one job's record against the promises, wherever the job ran.
//
//	go run ./promises/check --out s3://bucket/joined [--requests FILE] [--lossy] EVENTS...
//
// Give each machine's events as a file of their own: times are compared only
// within a file. It exits with 0 if the promises were kept, 1 if one was
// broken, and 2 if the record cannot be read. It does not compare the output
// with a reference join.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/test/promises"
)

func main() {
	record := promises.Record{Damaged: map[string]bool{}}
	out := flag.String("out", "", "the job's output location: a directory, or s3://bucket/prefix with the usual AWS settings")
	// Off, since it checks less. Turn it on for a job that was meant to stop or fail.
	unfinished := flag.Bool("unfinished", false, "allow a job that has not published its output")
	flag.StringVar(&record.Prefix, "prefix", "", "how the output's keys begin in --requests, if --out is a copy")
	// Off by default: see promises.Record.Lossy.
	flag.BoolVar(&record.Lossy, "lossy", false, "some events were lost, as with a machine that was destroyed")
	// Off by default: see promises.Record.SkipHashes.
	flag.BoolVar(&record.SkipHashes, "skip-hashes", false, "do not read the output's files")
	flag.Func("requests", "a `file` that the store's proxy wrote; may be repeated", func(path string) error {
		requests, err := promises.ReadLines[promises.Request](path)
		record.Requests = append(record.Requests, requests)
		return err
	})
	flag.Func("damaged", "the `key` of a checkpoint or staged file that the store lost; may be repeated", func(key string) error {
		record.Damaged[key] = true
		return nil
	})
	flag.Func("replaced", "the `name` of a file of the output that --overwrite replaced; may be repeated", func(name string) error {
		record.Replaced = append(record.Replaced, name)
		return nil
	})
	flag.Parse()
	verdict, err := judge(record, *out, flag.Args())
	if err != nil {
		fmt.Fprintln(os.Stderr, "check:", err)
		os.Exit(2)
	}
	fmt.Println(verdict)
	err = verdict.Err()
	if err == nil && !verdict.Published && !*unfinished {
		err = errors.New("the job has not published its output")
	}
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func judge(record promises.Record, out string, eventFiles []string) (*promises.Verdict, error) {
	if out == "" || len(eventFiles) == 0 {
		return nil, errors.New("give --out and then at least one file of events")
	}
	for _, path := range eventFiles {
		events, err := promises.ReadLines[promises.Event](path)
		if err != nil {
			return nil, err
		}
		record.Events = append(record.Events, events)
	}
	record.Output = promises.Files{FS: os.DirFS(out)}
	if rest, ok := strings.CutPrefix(out, "s3://"); ok {
		settings, err := config.LoadDefaultConfig(context.Background())
		if err != nil {
			return nil, err
		}
		client := s3.NewFromConfig(settings, func(o *s3.Options) {
			o.UsePathStyle, o.DisableLogOutputChecksumValidationSkipped = o.BaseEndpoint != nil, true
		})
		name, prefix, _ := strings.Cut(strings.TrimRight(rest, "/")+"/", "/")
		record.Output, record.Prefix = bucket{client, name, prefix}, prefix
	}
	return promises.Judge(record)
}

type bucket struct {
	client       *s3.Client
	name, prefix string
}

func (b bucket) List() (map[string]int64, error) {
	sizes := map[string]int64{}
	for pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &b.prefix}); pages.HasMorePages(); {
		page, err := pages.NextPage(context.Background())
		if err != nil {
			return nil, err
		}
		for _, o := range page.Contents {
			if !strings.HasSuffix(*o.Key, "/") {
				sizes[strings.TrimPrefix(*o.Key, b.prefix)] = *o.Size
			}
		}
	}
	return sizes, nil
}

func (b bucket) Open(key string) (io.ReadCloser, error) {
	object, err := b.client.GetObject(context.Background(), &s3.GetObjectInput{Bucket: &b.name, Key: new(b.prefix + key)})
	if err != nil {
		return nil, err
	}
	return object.Body, nil
}
