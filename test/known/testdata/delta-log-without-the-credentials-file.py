"""A Delta table on a local S3 server is joined from Python by its URL, with keys that are only in the credentials file.

The command and pyarrow find those keys. deltalake does not look there once it is told of a server, so the table cannot be loaded.
"""
from case import *
import deltalake, pyarrow

deltalake.write_deltalake(start_s3() / "table", pyarrow.table({"k": range(10)}))
keys = "".join(f"{name.lower()} = {os.environ.pop(name)}\n" for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"))
(TMP / "credentials").write_text("[default]\n" + keys)
os.environ.update(AWS_SHARED_CREDENTIALS_FILE=str(TMP / "credentials"), AWS_METADATA_ENDPOINT="http://127.0.0.1:1")
import lockstep as package
from lockstep import _command

_command.EXECUTABLE = Path(BIN)  # The sources have no command of their own.
try:
    package.join("s3://test/table", "s3://test/table", on="k", out=TMP / "out", workers=1, no_namespaces=True, progress=False)
except Exception as error:
    if "cannot load the Delta table" not in str(error):
        cannot(error)
    bug(error)
held()
