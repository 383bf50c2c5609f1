# An input on S3 cannot be read if a key below it has a control character

A job failed with "the object has changed" if an S3 key of its input had a control character.

**Found by.** An independent review of the promises.

**How it showed.** A file's name held ESC. A directory with the same files is read.

**Cause.** The listing does not ask for `encoding-type=url`, and XML cannot carry such a character. versitygw lists U+FFFD in its place. It also ignores that parameter, so the script has a proxy honour it.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/control-character-in-an-s3-key.py) is expected to fail.
