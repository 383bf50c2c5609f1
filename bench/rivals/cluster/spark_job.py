"""The join or a query on a Spark cluster. A setting is any of Spark's, or one of these:

    join=shuffle_hash|merge|broadcast   the hint for the right table, or for every join of a query
    partitions=N                        shuffle partitions (default: three for each core)
"""

import os
import re

from pyspark.sql import SparkSession

import job

MEMORY_MIB = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES") >> 20
S3A = {
    "endpoint": os.environ["AWS_ENDPOINT_URL_S3"],
    "endpoint.region": os.environ.get("AWS_REGION", "us-east-1"),
    "path.style.access": "true",
    "aws.credentials.provider": "software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider",
    # Tasks upload to the final names while they work, and the commit only completes the uploads.
    # The default committer renames, which on S3 copies the whole output.
    "committer.name": "magic",
    "committer.magic.track.commits.in.memory.enabled": "true",
    "committer.threads": "64",
    "fast.upload.buffer": "array",
    "multipart.size": "16M",
    "create.performance": "true",
}
SETTINGS = {
    **{f"spark.hadoop.fs.s3a.{name}": value for name, value in S3A.items()},
    "spark.hadoop.fs.s3.impl": "org.apache.hadoop.fs.s3a.S3AFileSystem",
    "spark.hadoop.mapreduce.outputcommitter.factory.scheme.s3": "org.apache.hadoop.fs.s3a.commit.S3ACommitterFactory",
    "spark.sql.sources.commitProtocolClass": "org.apache.spark.internal.io.cloud.PathOutputCommitProtocol",
    "spark.sql.parquet.output.committer.class": "org.apache.spark.internal.io.cloud.BindingParquetOutputCommitter",
    # One executor to a machine, which is taken to be like this one. The rest of its memory caches shuffle files.
    "spark.executor.memory": f"{MEMORY_MIB * 5 // 8}m",
    "spark.executor.extraJavaOptions": "-XX:+UseParallelGC -XX:+UseTransparentHugePages",
    "spark.driver.memory": f"{MEMORY_MIB // 4}m",
    "spark.driver.port": "7079",
    "spark.blockManager.port": "7090",
    "spark.ui.enabled": "false",
    "spark.ui.showConsoleProgress": "false",
    "spark.locality.wait": "0",
    "spark.shuffle.file.buffer": "1m",
    "spark.shuffle.localDisk.file.output.buffer": "1m",
    "spark.io.compression.lz4.blockSize": "512k",
    # Half of the default, so that fewer cores are idle during the scan's last tasks.
    "spark.sql.files.maxPartitionBytes": "64m",
    "spark.sql.adaptive.enabled": "true",
    "spark.sql.adaptive.skewJoin.enabled": "true",
    "spark.sql.adaptive.skewJoin.skewedPartitionFactor": "2",
    "spark.sql.adaptive.skewJoin.skewedPartitionThresholdInBytes": "64m",
    "spark.sql.parquet.compression.codec": "snappy",
    "spark.sql.parquet.outputTimestampType": "TIMESTAMP_MICROS",
    # A row group is uploaded only when it is whole, so smaller ones let the upload overlap the join.
    "spark.hadoop.parquet.block.size": str(32 << 20),
    "join": "shuffle_hash",
}
# Several queries get no hints. Spark then broadcasts what is small, and otherwise prefers hash joins to sorting.
UNHINTED = {
    "spark.sql.join.preferSortMergeJoin": "false",
    "spark.sql.adaptive.autoBroadcastJoinThreshold": "100m",
    "spark.sql.adaptive.maxShuffledHashJoinLocalMapThreshold": "512m",
}


def main():
    options = job.arguments(__doc__)
    settings = SETTINGS | (UNHINTED if options.queries else {}) | options.settings
    strategy, partitions = settings.pop("join"), settings.pop("partitions", None)
    spark = SparkSession.builder.master(os.environ["MASTER"]).config(map=settings).getOrCreate()
    tracker = spark.sparkContext._jsc.sc().statusTracker()
    job.await_machines(lambda: len(tracker.getExecutorInfos()) - 1, options.machines)  # the driver is listed too
    cores = spark.sparkContext.defaultParallelism
    partitions = int(partitions or 3 * cores)
    spark.conf.set("spark.sql.shuffle.partitions", partitions)

    def join(out, share):
        left, right = spark.read.parquet(options.left), spark.read.parquet(options.right)
        if share < 1:
            left = left.sample(share)
        columns = left.columns + [name for name in right.columns if name not in options.on]
        left.join(right.hint(strategy), options.on).select(columns).write.parquet(out)

    def query(out: str, share: float) -> None:
        for name, url in options.table:
            table = spark.read.parquet(url)
            (table.sample(share) if share < 1 else table).createOrReplaceTempView(name)
        text = options.file.read_text()
        joined = ", ".join(re.findall(r"(\w+) ON ", text))
        spark.sql(text.replace("SELECT", f"SELECT /*+ {strategy}({joined}) */", 1)).write.parquet(out)

    def unhinted(text: str, tables: dict[str, str], out: str) -> None:
        for name, url in tables.items():
            spark.read.parquet(url).createOrReplaceTempView(name)
        spark.sql(text).write.parquet(out)

    measure, work = (job.measure_queries, unhinted) if options.queries else (job.measure, query if options.file else join)
    measure(work, options, rival="spark", version=spark.version, cores=cores, partitions=partitions)
    spark.stop()


if __name__ == "__main__":
    main()
