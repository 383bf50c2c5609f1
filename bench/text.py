"""Times tables of text against DuckDB and bcftools, in turns, on new data.

    build/python/bin/python bench/text.py bin/lockstep DIRECTORY [csv] [vcf] [link]

It needs make install-python, and bcftools and bgzip on the PATH. The directory gets about 4 GB.
"""

import contextlib
import os
import pathlib
import random
import resource
import shutil
import socket
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator

import duckdb

TURNS, SAMPLES = int(os.environ.get("TURNS", "3")), 1000
Command = list[str]


def timed(command: Command) -> tuple[float, float, str]:
    """Returns its seconds, the CPU seconds of all its processes, and what it printed."""
    shutil.rmtree("out", ignore_errors=True)
    before, began = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    output = subprocess.DEVNULL if command[0] == "bcftools" else subprocess.PIPE
    printed = subprocess.run(command, check=True, stdout=output, stderr=subprocess.DEVNULL, text=True).stdout
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.monotonic() - began, after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime, printed


def compare(title: str, one: Command, other: Command, by_wall: bool = False, same_answer: bool = False) -> None:
    turns = [(timed(one), timed(other)) for _ in range(TURNS)]
    if same_answer and len({run[2].splitlines()[-1] for turn in turns for run in turn}) > 1:
        sys.exit(f"{title}: the answers differ: {turns}")
    sides = [[turn[side][0 if by_wall else 1] for turn in turns] for side in (0, 1)]
    spelled = [f"{statistics.median(s):.2f} ({min(s):.2f}-{max(s):.2f})" for s in sides]
    print(f"{title}: {spelled[0]} against {spelled[1]}, {statistics.median(sides[0]) / statistics.median(sides[1]):.2f}x", flush=True)


def bgzip(name: str) -> str:
    subprocess.run(["bgzip", "-f", "-k", "-@8", name], check=True)
    return name + ".gz"


def draw_csv(rows: int) -> str:
    duckdb.sql(f"""COPY (SELECT i AS id, 'chr' || i % 22 AS chrom, (h % 200000000)::BIGINT AS pos, ['A', 'C', 'G', 'T'][(h % 4)::INT + 1] AS ref,
        h % 100000 / 100000 AS af, 'gene' || h % 20000 AS gene, CASE WHEN i % 7 > 0 THEN md5(h::VARCHAR) END AS note, DATE '2020-01-01' + (i % 999)::INT AS day
        FROM (SELECT i, hash(i, {random.getrandbits(30)}) AS h FROM range({rows}) t(i))) TO 't.csv'""")
    return "t.csv"


EVERY_COLUMN = "SELECT sum(id), sum(pos), round(avg(af), 6), count(note), max(day), min(gene), max(chrom), max(ref) FROM t"


def csv(lockstep: str) -> None:
    plain = draw_csv(12_000_000)
    with open("z.csv.gz", "wb") as packed:
        subprocess.run(["gzip", "-1", "-c", plain], check=True, stdout=packed)
    for title, name in {"plain": plain, "bgzip": bgzip(plain), "gzip": "z.csv.gz"}.items():
        query = EVERY_COLUMN.replace("FROM t", f"FROM '{name}'")
        rival = f"import duckdb; duckdb.sql('SET threads = 4; SET enable_progress_bar = false'); print(*duckdb.sql({query!r}).fetchall()[0], sep='\\t')"
        ours = [lockstep, "sql", "--workers", "2", "--table", f"t={name}", EVERY_COLUMN]
        compare(f"CSV, {title}, CPU seconds", ours, [sys.executable, "-c", rival], same_answer=True)


def draw_vcf(keys: dict[str, str], records: int) -> str:
    def sample() -> str:
        call, depths = random.choices(["0|0", "0|1", "1|0", "1|1"], [90, 4, 4, 2])[0], (random.randint(10, 40), random.randint(0, 20))
        values = [call, "%d,%d" % depths, sum(depths), random.randint(20, 99), f"0,{random.randint(20, 120)},{random.randint(200, 1500)}"]
        return ":".join(map(str, values[: len(keys)]))

    pool = [sample() for _ in range(100_000)]
    with open("t.vcf", "w") as file:
        file.write('##fileformat=VCFv4.2\n##contig=<ID=1>\n##INFO=<ID=AF,Number=A,Type=Float,Description="">\n')
        file.writelines(f'##FORMAT=<ID={key},{declared},Description="">\n' for key, declared in keys.items())
        print("#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT", *(f"HG{n:05}" for n in range(SAMPLES)), sep="\t", file=file)
        for n in range(records):
            site = f"1\t{37 * n + 1}\trs{n}\tA\tG\t99\tPASS\tAF={random.random():.4f}\t{':'.join(keys)}\t"
            file.write(site + "\t".join(random.choices(pool, k=SAMPLES)) + "\n")
    return "t.vcf"


def vcf(lockstep: str) -> None:
    one, several = "Number=1,Type=Integer", "Number=.,Type=Integer"
    calls = {"GT": "Number=1,Type=String"}
    for keys, records in [(calls, 200_000), (calls | {"AD": several, "DP": one, "GQ": one, "PL": several}, 50_000)]:
        plain = draw_vcf(keys, records)
        fields = {
            "sites": ("chrom, pos, ref, alt, info.AF FROM t", "%CHROM %POS %REF %ALT %AF"),
            "genotypes": ("chrom, pos, genotypes FROM t", "%CHROM %POS[ %SAMPLE %" + " %".join(keys) + "]"),
        }
        for name in (plain, bgzip(plain)):
            for title, (ours, theirs) in fields.items():
                job = [lockstep, "sql", "--workers", "1", "--table", f"t={name}", "--out", "out", f"SELECT {ours}"]
                compare(f"{name} with {':'.join(keys)}, {title}, CPU seconds", job, ["bcftools", "query", "-f", theirs + "\\n", name])


@contextlib.contextmanager
def bucket() -> Iterator[pathlib.Path]:
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = "%s:%d" % free.getsockname()
    pathlib.Path("s3/text").mkdir(parents=True, exist_ok=True)
    os.environ.update(AWS_ENDPOINT_URL_S3=f"http://{address}", AWS_ACCESS_KEY_ID="a", AWS_SECRET_ACCESS_KEY="b", AWS_REGION="us-east-1")
    os.environ.update(AWS_EC2_METADATA_DISABLED="true")
    program = pathlib.Path(sys.executable).with_name("versitygw")
    with subprocess.Popen([program, "--access", "a", "--secret", "b", "--port", address, "--quiet", "--keep-alive", "posix", "s3"]) as server:
        time.sleep(1)
        try:
            yield pathlib.Path("s3/text")
        finally:
            server.terminate()


def link(lockstep: str) -> None:
    with bucket() as files:
        shutil.move(bgzip(draw_csv(12_000_000)), files)
        job = [lockstep, "sql", "--table", "t=s3://text/t.csv.gz", "--scratch", "s3://text/scratch", "--link-rate", "100mbit", EVERY_COLUMN]
        compare("bgzip at 100 Mbit/s, seconds on 1 worker and on 8", [*job, "--workers", "1"], [*job, "--workers", "8"], True, True)


if __name__ == "__main__":
    binary, cases = os.path.abspath(sys.argv[1]), {"csv": csv, "vcf": vcf, "link": link}
    with contextlib.chdir(sys.argv[2]):
        for case in sys.argv[3:] or cases:
            cases[case](binary)
