"""What makes a job the same job: a command that is run again never reports an answer that may be out of date."""

import os
import pathlib

import pytest

import lockstep


def put(name, text=""):
    pathlib.Path(name).parent.mkdir(parents=True, exist_ok=True)
    pathlib.Path(name).write_text(text, encoding="utf-8")


def run(**flags):
    return lockstep.run("home/program.py", out="out", workers=1, args=os.getcwd(), progress=False, **flags)


@pytest.mark.parametrize("url", ["{args}/in", "in/a.txt", "file://{args}/in/", "{args}/i*/*.txt", "**/a.txt", "@{args}/list"])
def test_every_kind_of_url_may_be_declared(url):
    put("home/program.py", f"# lockstep-input: {url}\ndef step(r): pass")
    put("list", "#columns\tk=int64\nin/*.txt\tk=1\n")
    put("in/a.txt", "old")
    run()
    put("notes", "no part of it")
    assert run().report["already_finished"]
    put("in/a.txt", "newer")
    with pytest.raises(lockstep.Refused, match=r"in/a\.txt was changed"):
        run()


@pytest.mark.parametrize("file", ["program.py", "helper.py"])
def test_a_comment_that_is_not_understood_is_refused(file):
    put("home/program.py", "import helper\ndef step(r): pass")
    put(f"home/{file}", "import os\nos.sep  # lockstep-input: in")
    with pytest.raises(lockstep.Refused, match=f"{file}, line 2"):
        run()
    assert not os.path.exists("out")
