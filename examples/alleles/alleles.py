"""Counts each kind of allele in each population, with DuckDB on every worker and a shuffle between its queries.

    lockstep gen --out data --variants 2000000 --samples 300000
    lockstep run examples/alleles/alleles.py --args data --out counts --workers 8

The result is that of

    SELECT cohort AS population, chromosome, change AS allele, count(*) AS count
    FROM 'data/variants/*.parquet' JOIN 'data/samples/*.parquet' USING (sample_id)
    WHERE quality >= 30 GROUP BY ALL
"""

# If these files change, it is another job.
# lockstep-input: {args}/variants
# lockstep-input: {args}/samples

import duckdb
import pyarrow as pa
import pyarrow.dataset

# A round takes this many files of variants for each rank. That bounds its memory, and what a death costs.
FILES_A_ROUND = 2


def step(r):
    db = duckdb.connect(config={"memory_limit": f"{r.memory // 2}B", "threads": pa.cpu_count()})
    if r.number == 1:
        db.register("files", read(r, "samples", slice(None))[0])
        samples, counts = r.shuffle(db.sql("SELECT sample_id, cohort FROM files"), by=["sample_id"]), None
    else:
        samples, counts = r.load()

    # Counting before the shuffle keeps one sample with many variants from swamping its rank.
    end = r.number * r.ranks * FILES_A_ROUND
    files, total = read(r, "variants", slice(end - r.ranks * FILES_A_ROUND, end))
    db.register("files", files)
    passed = db.sql("SELECT sample_id, chromosome, change, count(*) AS count FROM files WHERE quality >= 30 GROUP BY ALL")
    db.register("variants", r.shuffle(passed, by=["sample_id"]))
    db.register("samples", samples)
    new = db.sql("""SELECT cohort AS population, chromosome, change AS allele, sum(count)::BIGINT AS count
                    FROM variants JOIN samples USING (sample_id) GROUP BY ALL""")
    counts = pa.concat_tables([pa.table(new)] + ([] if counts is None else [counts]))
    if end < total:
        r.save((samples, counts))
        return True

    db.register("counts", r.shuffle(counts, by=["population", "chromosome", "allele"]))
    r.write(db.sql("SELECT population, chromosome, allele, sum(count)::BIGINT AS count FROM counts GROUP BY ALL"))
    return False


def read(r, table, chosen):
    """Returns this rank's share of some of a table's files, and how many files the table has."""
    whole = pyarrow.dataset.dataset(f"{r.args}/{table}")
    mine = sorted(whole.files)[chosen][r.rank :: r.ranks]
    return pyarrow.dataset.dataset(mine, whole.schema, "parquet", whole.filesystem), len(whole.files)
