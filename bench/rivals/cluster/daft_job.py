"""The join or a query in Daft on a Ray cluster. A setting is any of daft.set_execution_config's, or for the join one of these:

    join=hash|broadcast   the strategy
    partitions=N          hash partitions (default: one for each core)
"""

import ast
import os

import daft
import ray

import job

SETTINGS = {
    # What Daft's guide advises for a shuffle of more than 10 GB.
    "shuffle_algorithm": "flight_shuffle",
    "flight_shuffle_dirs": [os.environ["SHUFFLE_DIR"]],
    "maintain_order": False,
    "join": "hash",
}


def typed(text):
    """A number or a boolean, if the text spells one."""
    try:
        return ast.literal_eval(text)
    except (ValueError, SyntaxError):
        return text


def store():
    endpoint = os.environ["AWS_ENDPOINT_URL_S3"]
    return daft.io.IOConfig(s3=daft.io.S3Config(
        endpoint_url=endpoint, use_ssl=endpoint.startswith("https:"), region_name=os.environ.get("AWS_REGION", "us-east-1"),
        key_id=os.environ["AWS_ACCESS_KEY_ID"], access_key=os.environ["AWS_SECRET_ACCESS_KEY"]))


def plan(text: str, tables: dict[str, daft.DataFrame]) -> daft.DataFrame:
    """Daft refuses some arithmetic on decimals, in four of TPC-H's queries. Those get floats instead."""

    def with_floats(table: daft.DataFrame) -> daft.DataFrame:
        return table.with_columns({c.name: daft.col(c.name).cast(daft.DataType.float64()) for c in table.schema() if c.dtype.is_decimal128()})

    try:
        return daft.sql(text, register_globals=False, **tables)
    except Exception:
        return daft.sql(text, register_globals=False, **{name: with_floats(table) for name, table in tables.items()})


def main():
    options = job.arguments(__doc__)
    settings = SETTINGS | {name: typed(value) for name, value in options.settings.items()}
    ray.init(_node_ip_address=os.environ["SELF"])
    job.await_machines(lambda: sum(node["Alive"] for node in ray.nodes()) - 1, options.machines)  # the leader is listed too
    cores = int(ray.cluster_resources()["CPU"])
    strategy, partitions = settings.pop("join"), settings.pop("partitions", cores)
    daft.set_runner_ray()
    daft.set_execution_config(**settings)
    daft.set_planning_config(default_io_config=store())

    def join(out, share):
        left, right = daft.read_parquet(f"{options.left}/*.parquet"), daft.read_parquet(f"{options.right}/*.parquet")
        if share < 1:
            left = left.sample(share)
        if strategy == "hash":
            left, right = left.repartition(partitions, *options.on), right.repartition(partitions, *options.on)
        columns = left.column_names + [name for name in right.column_names if name not in options.on]
        # After a shuffle Daft has no statistics, and builds its hash table on the table that is named first.
        right.join(left, on=options.on, strategy=strategy).select(*columns).write_parquet(out, compression="snappy")

    def query(out: str, share: float) -> None:
        tables = {name: daft.read_parquet(f"{url}/*.parquet") for name, url in options.table}
        if share < 1:
            tables = {name: table.sample(share) for name, table in tables.items()}
        daft.sql(options.file.read_text(), register_globals=False, **tables).write_parquet(out, compression="snappy")

    def one_of_several(text: str, urls: dict[str, str], out: str) -> None:
        tables = {name: daft.read_parquet(f"{url}/*.parquet") for name, url in urls.items()}
        plan(text, tables).write_parquet(out, compression="snappy")

    measure, work = (job.measure_queries, one_of_several) if options.queries else (job.measure, query if options.file else join)
    measure(work, options, rival="daft", version=daft.__version__, cores=cores, partitions=partitions)


if __name__ == "__main__":
    main()
