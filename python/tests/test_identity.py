"""What makes a job the same job: the same run id resumes or reports it only with the same code and inputs."""

import http.server
import json
import os
import pathlib
import socket
import subprocess
import threading
import time
import zipfile

import pytest

import lockstep


def put(name, text=""):
    pathlib.Path(name).parent.mkdir(parents=True, exist_ok=True)
    pathlib.Path(name).write_text(text, encoding="utf-8")


def run(**flags):
    return lockstep.run("home/program.py", out="out", workers=1, args=os.getcwd(), progress=False, **{"run_id": "night"} | flags)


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


def test_a_refusal_names_the_edited_file_and_not_what_was_found_in_it():
    put("home/program.py", "def step(r): pass")
    run()
    put("home/program.py", "# lockstep-input:\nimport json\ndef step(r): pass")
    with pytest.raises(lockstep.Refused, match=r"program\.py was changed") as caught:
        run()
    assert ", with " not in str(caught.value)


@pytest.mark.parametrize("file", ["program.py", "helper.py"])
def test_a_comment_that_is_not_understood_is_refused(file):
    put("home/program.py", "import helper\ndef step(r): pass")
    put(f"home/{file}", "import os\nos.sep  # lockstep-input: in")
    with pytest.raises(lockstep.Refused, match=f"{file}, line 2"):
        run()
    assert not os.path.exists("out")


def answer(**flags):
    return run(**flags).dataset().to_table()["v"].to_pylist()


def test_an_input_that_a_module_beside_the_program_declares_counts():
    put("home/program.py", "# lockstep-input:\nimport helper\ndef step(r): pass")
    put("home/helper.py", "# lockstep-input: {args}/v")
    put("v", "old")
    run()
    put("v", "newer")
    with pytest.raises(lockstep.Refused, match="/v was changed"):
        run()


SITE = "venv/lib/site-packages"
FINDER = """
import importlib.util, sys
class Finder:
    def find_spec(name, *_):
        if name == "rates": return importlib.util.spec_from_file_location(name, "project/code/__init__.py")
sys.meta_path.append(Finder)
print("a line that is no answer")
"""
# Each has the file with the value, and the other files.
LIBRARIES = {
    "a module on PYTHONPATH": ("path/rates.py", {}),
    "an installed package": (f"{SITE}/rates/inner.py", {f"{SITE}/rates/__init__.py": "from .inner import v"}),
    "a package's data": (
        f"{SITE}/rates/table.txt",
        {f"{SITE}/rates/__init__.py": "v = int(open(__path__[0] + '/table.txt').read()[-1])"},
    ),
    "a library's library": (
        f"{SITE}/third.py",
        {"path/rates.py": "from second import v", f"{SITE}/second.py": "def f():\n  import third\n  return third.v\nv = f()"},
    ),
    "a neighbour of the program that a library imports": ("home/settings.py", {"path/rates.py": "from settings import v"}),
    "a part of a namespace": (f"{SITE}/space/b.py", {"path/space/a.py": "", "path/rates.py": "from space.b import v"}),
    "an editable install's path": ("project/rates.py", {f"{SITE}/mine.pth": "../../../project"}),
    "an editable install's finder": (
        "project/code/__init__.py",
        {f"{SITE}/mine.pth": "import finder", f"{SITE}/finder.py": FINDER},
    ),
}
USES_RATES = "# lockstep-input:\nimport rates\ndef step(r): r.write({'v': [rates.v]})"


@pytest.fixture
def site(monkeypatch):
    put("path/sitecustomize.py", f"import site; site.addsitedir({os.path.abspath(SITE)!r})")
    put(f"{SITE}/unused.py")
    put("home/program.py", USES_RATES)
    monkeypatch.setenv("PYTHONPATH", os.path.abspath("path"))


@pytest.mark.usefixtures("site")
@pytest.mark.parametrize("kind", LIBRARIES)
def test_an_edit_of_a_library_makes_another_job(kind):
    file, others = LIBRARIES[kind]
    for name, text in (others | {file: "v = 1"}).items():
        put(name, text)
    assert answer() == [1]
    put(f"{SITE}/unused.py", "edited = True")
    put(file, "v = 1")  # as when it is installed again
    assert run().report["already_finished"]
    put(file, "v = 2")
    with pytest.raises(lockstep.Refused, match=r"the library \S+ was changed"):
        run()


@pytest.mark.usefixtures("site")
def test_a_library_that_hides_another_makes_another_job():
    put(f"{SITE}/rates.py", "v = 1")
    run()
    put("path/rates.py", "v = 2")
    with pytest.raises(lockstep.Refused, match=r"path/rates\.py was added"):
        run()


@pytest.mark.usefixtures("site")
def test_what_a_library_in_an_archive_imports_counts():
    with zipfile.ZipFile("mine.zip", "w") as archive:
        archive.writestr("rates.py", "from second import v")
    put(f"{SITE}/mine.pth", os.path.abspath("mine.zip"))
    put("path/second.py", "v = 1")
    assert answer() == [1]
    put("path/second.py", "v = 2")
    with pytest.raises(lockstep.Refused, match=r"second\.py was changed"):
        run()


@pytest.mark.usefixtures("site")
@pytest.mark.parametrize("package", ["home/rates", "path/rates"])
def test_a_linked_folder_is_a_part_of_its_package(package):
    put(f"{package}/__init__.py", "from .linked.inner import v")
    put("elsewhere/inner.py", "v = 1")
    os.symlink("../../elsewhere", f"{package}/linked")
    os.symlink(".", f"{package}/loop")
    assert answer() == [1]
    put("elsewhere/inner.py", "v = 2")
    with pytest.raises(lockstep.Refused, match="was changed"):
        run()


@pytest.mark.usefixtures("site")
@pytest.mark.parametrize("file", ["path/rates.py", f"{SITE}/rates.py"])
def test_a_round_in_which_a_library_changes_is_not_saved(file):
    put(file, "v = 1")
    put("home/program.py", "import rates\ndef step(r): open(rates.__file__, 'w').write('v = 22')")
    with pytest.raises(lockstep.Failed, match=f"libraries changed while the job ran.*newest file is .*{file}") as caught:
        run()
    assert caught.value.report["rounds_saved"] == 0


@pytest.mark.usefixtures("site")
@pytest.mark.parametrize(
    ("command", "redone"),
    [("ln $F other-environment", 0), ("ln -f new $F; ln -f cached $F", 1), ("echo > $F; printf 'v = 1' > $F", 1)],
)
def test_a_round_is_run_again_if_a_library_with_hard_links_was_written_but_not_if_it_gained_one(monkeypatch, command, redone):
    put(f"{SITE}/rates.py", "v = 1")
    put("new", "v = 2")
    os.link(f"{SITE}/rates.py", "cached")
    os.mkdir(f"{SITE}/__pycache__")  # Its making would look like a replaced file.
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)
    monkeypatch.setenv("F", f"{SITE}/rates.py")
    put("home/program.py", f"import os, rates\ndef step(r): os.path.exists('mark') or os.system({command!r} + '; touch mark')")
    assert run().report["rounds_redone"] == redone


# Each has the declared URL, the file that is read, and the shell's commands that spoil it and put it back.
MEDDLING = {
    "link/..": ("link/../in", "link/../in/v", "ln -sfn bad/deep link", "ln -sfn good/deep link"),
    "link/.. in a link": ("far", "far/v", "ln -sfn bad/deep link", "ln -sfn good/deep link"),
    "link/.. in a list": ("@list", "link/../in/v", "ln -sfn bad/deep link", "ln -sfn good/deep link"),
    "link/.. before a glob": ("link/../in/*", "link/../in/v", "ln -sfn bad/deep link", "ln -sfn good/deep link"),
    "a directory above": ("good/in", "good/in/v", "mv good kept; mv bad good", "mv good bad; mv kept good"),
    "a file that comes and goes": ("good/in", "good/in/*", "cp bad/in/v good/in/w", "rm good/in/w"),
    "one that a glob matches": ("good/in/v*", "good/in/v*", "cp bad/in/v good/in/v2", "rm good/in/v2"),
    "one in a directory that a glob searches": ("good/*/v", "good/*/v", "cp bad/in/v good/deep", "rm good/deep/v"),
    "a directory that a glob searches": ("good/**/v", "good/*/v", "cp -r bad/in good/new", "rm -r good/new"),
    "one in an empty directory": ("good", "good/*/v", "cp bad/in/v good/deep", "rm good/deep/v"),
    "a swap and then a new entry": (
        "good/in",
        "good/in/v",
        "mv good/in kept; mv bad/in good",
        "mv good/in bad; mv kept good/in; mkdir good/in/new",
    ),
}


@pytest.mark.parametrize("kind", MEDDLING)
def test_a_round_that_may_have_read_other_files_is_run_again(kind):
    url, read, spoil, restore = MEDDLING[kind]
    program = f"""
# lockstep-input: {url}
import glob, os
def step(r):
    meddles = not os.path.exists("mark")
    if meddles: os.system({spoil!r})
    r.write({{"v": [open(name).read() for name in glob.glob({read!r})]}})
    if meddles: os.system({restore!r} + "; touch mark")
"""
    put("home/program.py", program)
    for name in "good", "bad":
        put(f"{name}/in/v", name)
        os.mkdir(f"{name}/deep")
    put("list", "link/../in")
    os.symlink("good/deep", "link")
    os.symlink("link/../in", "far")
    assert answer() == ["good"]


def test_a_job_fails_if_its_input_is_swapped_and_put_back_in_every_attempt():
    put("home/program.py", "# lockstep-input: in\nimport os\ndef step(r): os.system('sleep 0.02; mv in kept; mv kept in')")
    put("in/v")
    with pytest.raises(lockstep.Failed, match="leave the inputs alone"):
        run()


@pytest.mark.parametrize("url", ["in", "in/", "link", "in/*", "i*", "in/**", "."])
def test_an_output_inside_an_input_is_refused_before_anything_is_written(url):
    put("program.py", f"# lockstep-input: {url}\ndef step(r): pass")
    put("in/v")
    os.symlink("in", "link")
    with pytest.raises(lockstep.Refused, match="is inside the input"):
        lockstep.run("program.py", out="in/out", workers=1)
    assert os.listdir("in") == ["v"]


def test_files_that_a_glob_does_not_match_may_come_and_go():
    put("home/program.py", "# lockstep-input: in/*.txt\ndef step(r): open('in/attempts', 'a').write('x')")
    put("in/a.txt")
    lockstep.run("home/program.py", out="in/out", workers=1)
    assert pathlib.Path("in/attempts").read_text() == "x"


@pytest.mark.parametrize("url", ["in/*.txt", "in"])
def test_a_temporary_file_of_every_step_costs_its_job_one_round(url):
    step = "def step(r):\n  os.system('touch in/lock; rm in/lock')\n  return r.number < 4"
    put("home/program.py", f"# lockstep-input: {url}\nimport os\n{step}")
    put("in/a.txt")
    assert run().report["rounds_redone"] <= 1


@pytest.mark.parametrize("urls", [("db/*.txt", "calls"), ("db", "calls"), ("db", "calls/*")])
def test_a_temporary_file_in_one_directory_excuses_no_stray_file_in_another(urls):
    program = f"""
# lockstep-input: {urls[0]}
# lockstep-input: {urls[1]}
import os
def step(r):
    os.system("touch db/lock; rm db/lock")
    if r.number == 1: return True
    meddles = not os.path.exists("mark")
    if meddles: os.system("sleep 0.02; touch calls/stray mark")
    r.write({{"v": os.listdir("calls")}})
    if meddles: os.remove("calls/stray")
"""
    put("home/program.py", program)
    put("db/a.txt")
    put("calls/good")
    assert answer() == ["good"]


@pytest.mark.parametrize(
    ("url", "good", "stray"),
    [("in", "a.txt", "tmprss2.txt"), ("in/*.txt", "a.txt", "b.txt"), ("in", "a.txt", "n=2/b.txt"), ("in", "one/a.txt", "b.txt")],
)
def test_a_temporary_file_excuses_no_stray_file_in_its_own_directory(url, good, stray):
    program = f"""
# lockstep-input: {url}
import glob, os
def step(r):
    os.system("sleep 0.02; touch in/genes.db-wal; rm in/genes.db-wal; echo >> attempts")
    meddles = os.path.getsize("attempts") == 2
    if meddles: os.system("mkdir -p $(dirname in/{stray}); touch in/{stray}")
    r.write({{"v": glob.glob("in/**/*.txt", recursive=True)}})
    if meddles: os.system("rm -r in/{stray.partition("/")[0]}")
"""
    put("home/program.py", program)
    put(f"in/{good}")
    assert answer() == [f"in/{good}"]


@pytest.mark.parametrize(("url", "name"), [("in/a*.txt", "b$$.txt"), ("in", "sort$$"), ("in", "tmp$$.txt"), ("in", "work.txt")])
def test_a_temporary_file_may_be_like_the_inputs(url, name):
    step = f"def step(r): os.system('sleep 0.02; touch in/{name}; rm in/{name}')"
    put("home/program.py", f"# lockstep-input: {url}\nimport os\n{step}")
    put("in/a.txt")
    put("in/README")
    assert run().report["status"] == "succeeded"


def test_a_temporary_file_beside_a_glob_may_outlast_some_rounds():
    step = "def step(r):\n  os.system('touch in/lock' + '; rm in/lock' * (r.number % 3 != 2))\n  return r.number < 10"
    put("home/program.py", f"# lockstep-input: in/*.txt\nimport os\n{step}")
    put("in/a.txt")
    assert run().report["rounds_redone"] <= 1


def test_a_library_that_is_in_the_cache_is_read_again_after_an_edit(site, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", os.path.abspath("cache"))
    put(f"{SITE}/rates.py", "from second import v")
    put(f"{SITE}/second.py", "v = 1")
    time.sleep(3.1)  # What has only just changed is not cached.
    run()
    assert os.listdir("cache/lockstep/libraries-1")
    assert run().report["already_finished"]
    before = os.stat(f"{SITE}/second.py")
    put(f"{SITE}/second.py", "v = 2")
    os.utime(f"{SITE}/second.py", ns=(before.st_atime_ns, before.st_mtime_ns))
    with pytest.raises(lockstep.Refused, match=r"second\.py was changed"):
        run()


@pytest.fixture
def host(monkeypatch):
    """A lab host whose workers have path/, which the submitter has not."""
    monkeypatch.setenv("LOCKSTEP_SECRET", "5a" * 32)
    put("home/program.py", USES_RATES)
    put("path/rates.py", "v = 1")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    command = ["lockstep", "lab-host", "--no-namespaces", "--listen", address, "--events", "events"]
    settings = os.environ | {"PYTHONPATH": os.path.abspath("path")}
    with subprocess.Popen(command, env=settings, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("is ready" in line for line in process.stderr)
            yield address
        finally:
            process.terminate()


def test_the_libraries_of_a_lab_host_are_a_part_of_the_job(host):
    assert answer(hosts=host) == [1]
    assert run(hosts=host).report["already_finished"]
    put("path/rates.py", "v = 22")
    with pytest.raises(lockstep.Refused, match="another job"):
        run(hosts=host)


def test_a_round_in_which_a_lab_host_s_library_changes_is_not_saved(host):
    put("home/program.py", "import rates\ndef step(r): open(rates.__file__, 'w').write('v = 22')")
    with pytest.raises(lockstep.Failed, match="libraries changed while the job ran"):
        run(hosts=host)


@pytest.fixture
def function(start_s3, monkeypatch):
    """Gives a way to submit to a function, and its configuration. Its code is another once there is a folder deployed/."""
    start_s3()
    configuration, workers, payloads = {"CodeSha256": "first"}, [], []

    class Function(http.server.BaseHTTPRequestHandler):
        def answer(self, status, body=b"", **headers):
            self.send_response(status)
            for name, value in (headers | {"Content-Length": len(body)}).items():
                self.send_header(name.replace("_", "-"), str(value))
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self):
            if self.path.endswith("/invocation/next") and payloads:
                deadline = int(time.time() + 300) * 1000
                self.answer(200, payloads.pop(), Lambda_Runtime_Aws_Request_Id=1, Lambda_Runtime_Deadline_Ms=deadline)
            elif self.path.endswith("/configuration") and os.path.exists("busy"):
                os.rmdir("busy")
                self.answer(503)
            elif self.path.endswith("/configuration") and configuration:
                code = {"CodeSha256": "deployed"} if os.path.exists("deployed") else {}
                self.answer(200, json.dumps(configuration | code).encode())
            else:
                self.answer(403)

        def do_POST(self):
            payload = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.headers.get("X-Amz-Invocation-Type") == "Event":
                payloads.append(payload)
                settings = {"AWS_LAMBDA_RUNTIME_API": address, "LOCKSTEP_PACKAGES": str(os.path.exists("deployed"))}
                workers.append(subprocess.Popen(["lockstep"], env=os.environ | settings))
            self.answer(202)

    def submit(out):
        flags = {"lambda": "function", "advertise": "127.0.0.1", "lifetime": "5m", "run_id": "night"}
        return lockstep.run("home/program.py", out=f"s3://test/{out}", workers=1, progress=False, **flags)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Function) as server:
        address = f"127.0.0.1:{server.server_port}"
        monkeypatch.setenv("AWS_ENDPOINT_URL_LAMBDA", f"http://{address}")
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield submit, configuration
        finally:
            server.shutdown()
            for worker in workers:
                worker.kill()
                worker.wait()


def test_a_function_s_code_stands_for_its_libraries(function):
    submit, configuration = function
    put("home/program.py", "# lockstep-input:\ndef step(r): pass")
    submit("a")
    assert submit("a").report["already_finished"]
    configuration["CodeSha256"] = "second"
    with pytest.raises(lockstep.Refused, match="another job"):
        submit("a")
    configuration.clear()
    submit("b")
    assert submit("b").report["already_finished"]


def test_a_job_outlasts_a_refused_question_about_its_function(function):
    put("home/program.py", "import os\ndef step(r): os.mkdir('busy')")
    assert function[0]("out").report["status"] == "succeeded"
    assert not os.path.exists("busy")


def fails_for_a_deployment_in_round(number, submit):
    step = f"if r.number == {number} and not os.path.exists('deployed'): os.mkdir('deployed'), os._exit(9)"
    put("home/program.py", f"import os\ndef step(r):\n    {step}\n    return r.number < 2")
    with pytest.raises(lockstep.Failed, match="libraries changed while the job ran") as caught:
        submit("out")
    assert caught.value.report["rounds_saved"] == number - 1


def test_a_job_fails_if_a_replacement_has_other_packages(function):
    fails_for_a_deployment_in_round(2, function[0])


def test_a_job_fails_if_all_of_its_first_round_runs_on_other_packages(function):
    fails_for_a_deployment_in_round(1, function[0])


@pytest.mark.xfail(strict=True, raises=lockstep.Failed, reason="a known issue")
def test_a_step_may_make_a_temporary_folder_among_partitions():
    step = "def step(r): os.system('sleep 0.02; mkdir in/sort$$; rmdir in/sort$$')"
    put("home/program.py", f"# lockstep-input: in/night=*/*.txt\nimport os\n{step}")
    put("in/night=1/a.txt")
    assert run().report["status"] == "succeeded"
