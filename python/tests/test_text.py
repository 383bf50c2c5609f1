"""Tables in files of text."""

import gzip
import json
import pathlib
import random
import subprocess
from typing import Any

import pyarrow as pa
import pysam
import pysam.bcftools
import pytest

import lockstep

SAMPLES = [{"id": "007", "ref": "T", "lot": "1E5"}, {"id": "8", "ref": "T", "lot": "1.10"}]
REGIONS = [{"chrom": "01", "chromStart": 5, "chromEnd": 9}, {"chrom": "2", "chromStart": 0, "chromEnd": 3}]


@pytest.fixture(autouse=True)
def in_a_directory(tmp_path: pathlib.Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def save(name: str, text: str) -> str:
    file = pathlib.Path(name)
    file.parent.mkdir(exist_ok=True)
    file.write_bytes(gzip.compress(text.encode()) if name.endswith("gz") else text.encode())
    return file.parts[0]


@pytest.mark.parametrize(
    "name, text, options, want",
    [
        ("it's $a [1]!.CSV", "\ufeffid,ref,lot\r\n007,T,1E5\r\n8,T,1.10\r\n", "#types=string", SAMPLES),
        ("excel.csv", "id;ref;lot\n007;T;1E5\n8;T;1.10\n", "#types=ref:string,lot:string", SAMPLES),
        ("sheets/a.tsv.gz", "id\tref\tlot\n007\tT\t1E5\n8\tT\t1.10\n", "#types=string", SAMPLES),
        ("a.bed", 'browser position chr1:1-9\ntrack name="a b"\n# made today\n01\t5\t9\n2\t0\t3\n', "", REGIONS),
        ("a.bed.bgz", "#chrom\tstart\tend\n01\t5\t9\n2\t0\t3\n", "", REGIONS),
        ("b.bed.gz", "01\t5\t9\t007\n2\t0\t3\t007\n", "", [region | {"name": "007"} for region in REGIONS]),
        ("c.bed", "01\t5\t9\tL1#LINE\n2\t0\t3\tL1#LINE\n", "", [region | {"name": "L1#LINE"} for region in REGIONS]),
    ],
)
def test_a_file_of_text_keeps_its_text(name: str, text: str, options: str, want: list[dict[str, object]]) -> None:
    answer = lockstep.sql("SELECT * FROM t", tables={"t": save(name, text) + options}, workers=1)
    assert answer.arrow().to_pylist() == want


def test_a_join_of_text_cannot_be_verified() -> None:
    left, right = save("left.csv", "k,a\n1,x\n2,y\n"), pa.table({"k": [2], "b": ["z"]})
    result = lockstep.join(left, right, on="k", out="out", workers=2)
    assert result.dataset().to_table().to_pylist() == [{"k": 2, "a": "y", "b": "z"}]
    with pytest.raises(lockstep.Refused, match="left.csv is text, and only joins of Parquet tables can be verified"):
        lockstep.verify(left, right, on="k", out="out")


@pytest.mark.parametrize("name", ["t.csv", "t.csv.gz"])
def test_the_ranks_of_a_program_read_each_row_once(name: str) -> None:
    table = save(name, "k;note\n" + "".join(f'{k};"a\n{k};b"\n' for k in range(60_000))) + "#types=k:int32"
    program = "def step(r):\n    for part in range(3):\n        r.write(r.read(r.args, where='k >= 10', part=(part, 3)))\n"
    pathlib.Path("p.py").write_text("# lockstep-input: {args}\n" + program)
    got = lockstep.run("p.py", args=table, out="out", workers=3, run_id="a").dataset().to_table().sort_by("k")
    assert got == pa.table({"k": pa.array(range(10, 60_000), pa.int32()), "note": [f"a\n{k};b" for k in range(10, 60_000)]})


KEYS = [("Integer", "1"), ("Integer", "A"), ("Float", "1"), ("Float", "."), ("String", "1"), ("String", ".")]


def draw_vcf(name: str, draw: random.Random, samples: list[str], records: int) -> None:
    def value(kind: str, number: str, alts: int) -> str:
        one = {"Integer": lambda: draw.randint(-99, 10**6), "Float": lambda: draw.randint(-999, 999) / 8}.get(
            kind, lambda: draw.choice(["x", "é|y", "007"])
        )
        return ",".join("." if draw.random() < 0.1 else str(one()) for _ in range({"1": 1, "A": alts}.get(number, 3)))

    lines = ["##fileformat=VCFv4.3", "##contig=<ID=1>", "##contig=<ID=X>", '##INFO=<ID=DB,Number=0,Type=Flag,Description="a, b">']
    lines += [f'##FILTER=<ID={f},Description="">' for f in ("q", "s")] + ['##FORMAT=<ID=GT,Number=1,Type=String,Description="">']
    lines += [
        f'##{of}=<ID=K{i},Number={n},Type={t},Description="">' for of in ("INFO", "FORMAT") for i, (t, n) in enumerate(KEYS)
    ]
    lines.append("\t".join(["#CHROM", "POS", "ID", "REF", "ALT", "QUAL", "FILTER", "INFO", "FORMAT"] + samples))
    for pos in range(1, records + 1):
        alts, info, keys = (
            draw.randint(1, 2),
            draw.sample(range(6), draw.randint(0, 6)),
            draw.sample(range(6), draw.randint(0, 4)),
        )
        cells = [draw.choice("1X"), str(pos), draw.choice([".", f"rs{pos}"]), "A", ",".join(["C", "<DEL>"][:alts])]
        cells += [value("Float", "1", 1), draw.choice([".", "PASS", "q;s"])]
        cells += [";".join([f"K{i}={value(*KEYS[i], alts)}" for i in info] + ["DB"] * (pos % 2)) or "."]
        cells += [":".join(["GT"] + [f"K{i}" for i in keys])]
        for _ in samples:
            values = [value(*KEYS[i], alts) for i in keys[: draw.randint(0, 6)]]
            cells.append(":".join([draw.choice(["0/1", "1|1", "./.", "0", "."]), *values]))
        lines.append("\t".join(cells))
    pathlib.Path(name).write_text("\n".join(lines) + "\n")


def by_htslib(name: str) -> list[list[str]]:
    keys = [f"K{i}" for i in range(len(KEYS))]
    fields = "%CHROM %POS %ID %REF %ALT %QUAL %FILTER %INFO/DB " + " ".join(f"%INFO/{k}" for k in keys)
    text = pysam.bcftools.query("-f", fields + "[ %SAMPLE %GT " + " ".join(f"%{k}" for k in keys) + "]\n", name)
    return [line.split(" ") for line in text.splitlines()]


def as_htslib_spells(row: dict[str, Any]) -> list[str]:
    def spell(value: object, separator: str = ",") -> str:
        if isinstance(value, list):
            return separator.join(map(spell, value))
        return "." if value is None or value is False else f"{value:g}" if isinstance(value, float | bool) else str(value)

    info = row["info"] or dict.fromkeys(range(1 + len(KEYS)))
    values = [row[name] for name in ("chrom", "pos", "id", "ref", "alt", "qual")] + [spell(row["filter"], ";"), *info.values()]
    return [spell(value) for value in values + [value for genotype in row["genotypes"] for value in genotype.values()]]


def test_drawn_vcfs_give_the_rows_of_htslib_while_workers_die() -> None:
    pathlib.Path("calls").mkdir()
    draw = random.Random(1)
    draw_vcf("calls/a.vcf", draw, ["s1", "s2", "s3"], 6000)
    draw_vcf("b.vcf", draw, ["s3", "t"], 9000)
    pysam.tabix_compress("b.vcf", "calls/b.vcf.gz")
    faults = [{"on": {"event": "meshed"}, "do": "kill"}, {"on": {"event": "saved", "round": 1}, "do": "kill"}]
    pathlib.Path("faults.json").write_text(json.dumps({"seed": 1, "faults": faults}))
    result = lockstep.sql("SELECT * FROM t", tables={"t": "calls"}, out="out", workers=4, rounds=3, faults="faults.json")
    got = [as_htslib_spells(row) for row in result.dataset().to_table().to_pylist()]
    assert sorted(got) == sorted(by_htslib("calls/a.vcf") + by_htslib("calls/b.vcf.gz"))
    assert result.report["replacements"] > 0


def test_printed_tsv_with_no_null_asks_before_it_is_read_back() -> None:
    command = ["lockstep", "sql", "--workers=1", "--no-namespaces", "--format=tsv", r"SELECT 'a\b' AS path, 1 AS k"]
    save("t.tsv", subprocess.run(command, capture_output=True, check=True, text=True).stdout)

    def paths(table: str) -> Any:
        return lockstep.sql("SELECT path FROM t", tables={"t": table}, workers=1, no_namespaces=True).arrow()[0].to_pylist()

    with pytest.raises(lockstep.Error, match="#quote=none&escape=backslash"):
        paths("t.tsv")
    assert paths("t.tsv#quote=none&escape=backslash") == ["a\\b"]
