# An input on S3 cannot be read if a key below it has a control character

A job failed with "the object has changed" if an S3 key of its input had a control character.

**Found by.** An independent review of the promises.

**How it showed.** A file's name held ESC. A directory with the same files is read.

**Cause.** The listing does not ask for `encoding-type=url`, and XML cannot carry such a character. versitygw lists U+FFFD in its place.

**Fix.** Every listing of objects asks for that encoding, and decodes the keys if the answer says that they are encoded. Decoding them regardless would spoil `+` and `%` on versitygw, and partitions' folders have `%`. The review's script still failed after this: its proxy added `<EncodingType>url` and left versitygw's empty element behind it, which the SDK took. It holds with that element removed.

**Open.** versitygw itself ignores the parameter, and its listing has lost the character. Nothing can name the key then.

**Test.** `TestAKeyIsListedAsItIsWhetherOrNotAStoreEncodesIt` in `store`. On versitygw, [its script](../../test/known/testdata/control-character-in-an-s3-key.py) is expected to fail.
