"""What belongs to a program: an edit of any of it makes another job, and never reaches one that is running."""

import pathlib

import pytest

import lockstep

# Each way has the program's head, the file that holds the answer, and whether that file travels.
WAYS = {
    "a folder": ("from tools.bounds import ANSWER", "home/tools/bounds.py", True),
    "import_module": ("import importlib\nANSWER = importlib.import_module('bounds').ANSWER", "home/bounds.py", True),
    "a byte order mark": ("\ufefffrom bounds import ANSWER", "home/bounds.py", True),
    "a joined line": ("import os, \\\n  bounds\nANSWER = bounds.ANSWER", "home/bounds.py", True),
    "a computed name": ("ANSWER = __import__('bou' + 'nds').ANSWER", "home/bounds.py", False),
    "another path": (
        "import os, sys\nsys.path.append(os.path.join(os.path.dirname(__file__), '..', 'lib'))\nfrom bounds import ANSWER",
        "lib/bounds.py",
        False,
    ),
    "a package's data": (
        "import importlib.resources, package\nANSWER = int((importlib.resources.files(package) / 'limit').read_text()[-1])",
        "home/package/limit",
        False,
    ),
}
WRITE = "\n# lockstep-input:\ndef step(r): r.write({'answer': [ANSWER]})"


def put(name, text):
    pathlib.Path(name).parent.mkdir(parents=True, exist_ok=True)
    pathlib.Path(name).write_text(text, encoding="utf-8")


def run():
    return lockstep.run("home/program.py", out="out", workers=1, progress=False, run_id="night")


@pytest.mark.parametrize("way", WAYS)
def test_an_edit_makes_another_job(way):
    head, file, _ = WAYS[way]
    put("home/program.py", head + WRITE)
    put("home/package/__init__.py", "")
    put(file, "ANSWER = 1")
    assert run().dataset().to_table()["answer"].to_pylist() == [1]
    put("home/notes.txt", "no part of it")
    assert run().report["already_finished"]
    put(file, "ANSWER = 2")
    with pytest.raises(lockstep.Refused, match=file):
        run()


@pytest.mark.parametrize("way", WAYS)
def test_a_running_job_does_not_see_an_edit(way):
    head, file, travels = WAYS[way]
    path = pathlib.Path(file).absolute()
    # A worker elsewhere has none of what travels.
    spoil = (
        f"shutil.rmtree({str(path.parent)!r})"
        if travels
        else f"os.rename({str(pathlib.Path('next').absolute())!r}, {str(path)!r})"
    )
    put("home/program.py", f"import os, shutil; {spoil}\n{head.lstrip(chr(0xFEFF))}{WRITE}")
    put("home/package/__init__.py", "")
    put(file, "ANSWER = 1")
    put("next", "ANSWER = 2")
    if travels:
        assert run().dataset().to_table()["answer"].to_pylist() == [1]
    else:
        with pytest.raises((lockstep.Failed, lockstep.Refused), match="has changed since"):
            run()


def test_a_folder_does_not_hide_a_part_of_an_installed_package():
    put("home/program.py", "import email.charset\nANSWER = email.charset.QP" + WRITE)
    put("home/email/charset.py", "QP = 2")
    assert run().dataset().to_table()["answer"].to_pylist() == [1]
