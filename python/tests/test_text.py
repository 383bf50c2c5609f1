"""Tables in files of text."""

import gzip
import pathlib

import pyarrow as pa
import pytest

import lockstep

SAMPLES = [{"id": "007", "ref": "T", "lot": "1E5"}, {"id": "8", "ref": "T", "lot": "1.10"}]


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
