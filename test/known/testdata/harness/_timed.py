"""What the cases of speed share. Their jobs are limited by capped links, or judged by CPU time, so a busy machine changes little."""
import resource

from _tables import *

GENERATED = ["--left", "s3://test/data/variants", "--right", "s3://test/data/samples", "--on", "sample_id"]


def generate(variants: int) -> None:
    """Writes tables of the main job's shape to S3, whose traffic counts towards --link-rate."""
    start_s3()
    must(lockstep("gen", "--out", "s3://test/data", "--variants", variants, "--samples", variants * 3 // 20, "--seed", 1,
                  "--variant-files", 32, "--sample-files", 16, "--group-bytes", 512 << 10))


def timed_join(name: str, *flags: object, limit: int = 180) -> float:
    """Returns the seconds of a verified join of those tables, or the limit if it has not ended by then. Its events are in TMP/NAME."""
    out = ["--out", f"s3://test/{name}"]
    done = lockstep("join", *GENERATED, *out, "--memory", "1GiB", "--recheck", "never", "--events", TMP / name, *flags, timeout=limit)
    if done.returncode == 124:
        return limit
    must(done)
    verified = lockstep("verify", *GENERATED, *out)
    assert verified.returncode == 0, verified.said
    return done.wall


def judge_ratio(what: str, got: float, usual: float, most: float) -> None:
    """Ends a case whose job should take at most so many times the usual seconds."""
    (bug if got > most * usual else held)(f"{what}: {got:.1f} s against {usual:.1f} s, and the goal is {most} times")


def cpu_seconds() -> float:
    """Those of this process, which runs DuckDB, and of the commands that have ended."""
    return sum(used.ru_utime + used.ru_stime for used in map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)))


def judge_cpu(query: str, most: float) -> None:
    """Ends a case whose query of TMP/t.parquet should take at most so many times DuckDB's CPU. Starting a job does not count."""
    def ours(text: str, out: str) -> float:
        before = cpu_seconds()
        must(lockstep("sql", text, "--table", f"t={TMP}/t.parquet", "--out", TMP / out, "--workers", 2, "--memory", "2GiB", "--no-namespaces", timeout=600))
        return cpu_seconds() - before

    spent, before = ours(query, "out") - ours("SELECT count(*) FROM t", "start"), cpu_seconds()
    write(TMP / "duckdb.parquet", f"WITH t AS (FROM '{TMP}/t.parquet') {query}")
    theirs = cpu_seconds() - before
    assert holds(TMP / "out", f"FROM '{TMP}/duckdb.parquet'")
    judge_ratio("CPU time beside DuckDB's", spent, theirs, most)
