package text

import (
	"path"
	"slices"
	"strings"
)

var suffixes = map[string]Format{
	"csv": CSV, "txt": CSV, "tsv": TSV, "tab": TSV, "jsonl": JSONLines, "ndjson": JSONLines, "json": JSONLines,
	"vcf": VCF, "gvcf": VCF, "bed": BED, "gtf": GTF, "gff3": GFF3, "gff": GFF3,
}

// gzipSuffixes are those of compressed files that can be read, and otherPackings those of the rest.
var (
	gzipSuffixes  = strings.Fields("gz bgz gzip bgzf")
	otherPackings = strings.Fields("zst zstd bz2 xz lz4 zip snappy deflate lzo lzma br 7z z")
)

// A Name is a file's URL in three parts, as in calls, vcf and gz. The last two are in lower case, and may be empty.
type Name struct{ Stem, Suffix, Packing string }

// ParseName divides a URL.
func ParseName(url string) Name {
	var n Name
	n.Stem, n.Suffix = cutSuffix(url)
	if slices.Contains(gzipSuffixes, n.Suffix) || slices.Contains(otherPackings, n.Suffix) {
		n.Packing = n.Suffix
		n.Stem, n.Suffix = cutSuffix(n.Stem)
	}
	return n
}

func cutSuffix(url string) (stem, suffix string) {
	suffix = path.Ext(url)
	return strings.TrimSuffix(url, suffix), strings.ToLower(strings.TrimPrefix(suffix, "."))
}

// Format returns the one that it states, if any, whatever its packing.
func (n Name) Format() Format { return suffixes[n.Suffix] }

// CanUnpack reports whether it states no packing, or one that can be read.
func (n Name) CanUnpack() bool { return n.Packing == "" || slices.Contains(gzipSuffixes, n.Packing) }

// FormatOf returns the format that a file's name states, if any, and if its packing can be read.
func FormatOf(url string) Format {
	if n := ParseName(url); n.CanUnpack() {
		return n.Format()
	}
	return ""
}
