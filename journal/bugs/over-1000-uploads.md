# A location with over 1,000 uploads could not be listed on versitygw, so `--overwrite` failed after its commit

**How it showed.** An independent review wrote 1,200 files. That job failed with "Invalid uploadId marker", and so did every later one there.

**Cause.** The second page was asked for by key and upload id, as S3 documents. versitygw looks for that id only among the keys after the marker.

**Fix.** A page is asked for by key alone. The last key of a page may have more uploads, so it is left to the next page, which begins after the key before. Only a page that has a single key is still followed by its upload id.

**Test.** `TestUploadsAreListedBeyondTheFirstPage` in `test/conformance`, in which a page ends in the middle of a key's uploads.

**Cost.** None.
