package listing

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// textName matches the name of a table of text. Its groups are the stem, the format and the compression.
var textName = regexp.MustCompile(`(?i)([^/]+)\.(csv|tsv|tab|txt|bed)(\.b?gz)?$`)

// readAs has DuckDB's options for each format. None lets it guess a type: 007, 1E5 and an allele T are all text.
var readAs = map[string]string{
	"csv": `header=true`,
	"txt": `header=true`,
	"tsv": `header=true, delim='\t'`,
	"tab": `header=true, delim='\t'`,
	"bed": `header=false, quote='', delim='\t', names=['chrom','chromStart','chromEnd'], types={'chromStart':'BIGINT','chromEnd':'BIGINT'}`,
}

// inAdvice spells text for an SQL string in a shell's double quotes.
var inAdvice = strings.NewReplacer(`'`, `''`, `"`, `\"`, `\`, `\\`, `$`, `\$`, "`", "\\`", `!`, `"'!'"`).Replace

// noGlob keeps DuckDB from taking a file's name for a glob.
var noGlob = strings.NewReplacer(`[`, `[[]`, `*`, `[*]`, `?`, `[?]`).Replace

var errText = errors.New("is text, not Parquet")

// RefuseText returns the error of a table that cannot be read because it is text, and nil for any other.
func RefuseText(ctx context.Context, source Source) error {
	l, err := List(ctx, source)
	if err == nil {
		_, err = l.Check(ctx, new(Stores), l.Files)
	}
	if errors.Is(err, errText) {
		return err
	}
	return nil
}

// refuseText is for a file that is not Parquet. If its name is that of a table of text, the error says how to convert it.
func refuseText(url string) error {
	name := textName.FindStringSubmatch(url)
	if name == nil {
		return nil
	}
	format := strings.ToLower(name[2])
	filter, from, options := "", noGlob(url), readAs[format]
	if format == "bed" && !strings.HasPrefix(url, "s3://") { // DuckDB does not know its header lines.
		filter, from = `zgrep -Ev '^(#|track |browser )' < '`+strings.ReplaceAll(url, `'`, `'\''`)+`' | `, "/dev/stdin"
	} else if name[3] != "" {
		options += ", compression='gzip'"
	}
	return fmt.Errorf(`%s %w. Convert it (all columns stay text, unless you add types={'age':'INT'} or the like) by: `+
		`%sduckdb -c "COPY (FROM read_csv('%s', all_varchar=true, %s)) TO '%s.parquet'"`, url, errText, filter, inAdvice(from), options, inAdvice(name[1]+"."+name[2]))
}

// noParquet is the error of a table all of whose files were skipped.
func noParquet(table string, skipped []Skipped) error {
	for _, s := range skipped {
		// In a directory, a .txt is more often a note than a table.
		if err := refuseText(s.URL); err != nil && s.Reason == NotParquet && !strings.HasSuffix(s.URL, ".txt") {
			return fmt.Errorf("%s holds no Parquet files: %w", table, err)
		}
	}
	return noFiles(table)
}
