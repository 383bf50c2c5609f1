"""Prints the count and a hash of the rows of a small result under an s3:// URL.

Neither depends on the order of the rows, the names of the columns, or the type in which an engine writes a number.
Engines divide to different precisions, so fractions count to four decimal places and ten digits.
"""

import decimal
import hashlib
import os
import sys

import pyarrow.fs
import pyarrow.parquet


def spelled(value: object) -> str:
    if not isinstance(value, float | decimal.Decimal):
        return str(value)
    return str(int(value)) if value == int(value) else f"{round(float(value), 4):.10g}"


def digest(url: str) -> str:
    s3 = pyarrow.fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL_S3"], region=os.environ.get("AWS_REGION", "us-east-1"))
    listed = s3.get_file_info(pyarrow.fs.FileSelector(url.removeprefix("s3://")))
    tables = [pyarrow.parquet.ParquetFile(file.path, filesystem=s3).read() for file in listed if file.extension == "parquet"]
    rows = sorted("|".join(map(spelled, row.values())) for table in tables for row in table.to_pylist())
    if not rows:
        sys.exit(f"{url} has no rows")
    text = "\n".join(rows)
    return f"{len(rows)} rows, {hashlib.sha256(text.encode()).hexdigest()[:16]}"


if __name__ == "__main__":
    print(digest(sys.argv[1]))
