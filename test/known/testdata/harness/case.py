"""What the Python cases share. Each runs from the project's root, and ends with bug() or held()."""
import atexit, json, os, shutil, socket, subprocess, sys, tempfile, time
from pathlib import Path

BIN = os.environ["CASE_BINARY"]
TMP = Path(tempfile.mkdtemp(prefix="case-"))
atexit.register(shutil.rmtree, TMP, ignore_errors=True)
os.environ.update(PATH=f"{Path(BIN).parent}:{os.environ['PATH']}", AWS_EC2_METADATA_DISABLED="true", LOCKSTEP_PYTHON=sys.executable, PYTHONDONTWRITEBYTECODE="1")


def bug(what):
    print("BUG:", what)
    sys.exit(1)


def held(what="right"):
    print(what)
    sys.exit(0)


def cannot(why):
    """Ends a case whose conditions did not come about, so that it says nothing about the bug."""
    print("cannot tell:", why)
    sys.exit(3)


def lockstep(*args, timeout=180, **options):
    """Runs the command to its end. The result has .said and .wall, and status 124 if it ran out of time."""
    began = time.time()
    done = subprocess.run(["timeout", "-k", "10", str(timeout), BIN, *map(str, args)], capture_output=True, text=True, errors="replace", **options)
    done.wall, done.said = time.time() - began, " ".join((done.stdout + done.stderr).split())[-400:]
    return done


def python_package():
    """Returns the project's Python package, set to run the command under test."""
    import lockstep as package, lockstep._command
    package._command.EXECUTABLE = Path(BIN)
    return package


def program(source):
    """Writes a Python program into a folder of its own, and returns its path."""
    path = Path(tempfile.mkdtemp(dir=TMP)) / "program.py"
    path.write_text(source)
    return path


def run(path, *flags, out="out", workers=1):
    return lockstep("run", path, "--out", TMP / out, "--workers", workers, *flags)


def sql(statement):
    import duckdb
    with duckdb.connect(config={"temp_directory": str(TMP / "spill"), "threads": 4, "autoinstall_known_extensions": False}) as db:
        return db.execute(statement).fetchall()


def write(path, query, options=""):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    sql(f"COPY ({query}) TO '{path}' (FORMAT parquet {options})")


def holds(out, query):
    """Whether OUT is committed and OUT/*.parquet is the query's result, columns by position."""
    digest = "SELECT count(*), sum(hash(row(*COLUMNS(*))::VARCHAR)) FROM ({})"
    return (Path(out) / "_SUCCESS").exists() and sql(digest.format(f"FROM read_parquet('{out}/*.parquet', hive_partitioning = false)")) == sql(digest.format(query))


def faults(*schedule):
    """Returns the flags that have the lab inject these faults."""
    path = Path(tempfile.mkstemp(dir=TMP)[1])
    path.write_text(json.dumps({"faults": schedule}))
    return ["--faults", path]


def free_port():
    """A socket that never listens keeps the port from others until the script ends."""
    held = socket.socket()
    atexit.register(held.close)
    held.bind(("127.0.0.1", 0))
    held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return held.getsockname()[1]


def serve(*command, **environment):
    """Starts a server, with ADDRESS in its command standing for a free loopback address, and returns that address."""
    port = free_port()
    address = f"127.0.0.1:{port}"
    process = subprocess.Popen([str(c).replace("ADDRESS", address) for c in command], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
                               env={**os.environ, **{k: str(v).replace("ADDRESS", address) for k, v in environment.items()}})
    atexit.register(process.terminate)
    for _ in range(600):
        with socket.socket() as s:
            if s.connect_ex(("127.0.0.1", port)) == 0:
                return address
        time.sleep(0.1)
    cannot(f"{command[0]} did not start")


def start_s3():
    """Serves s3://test, sets the AWS variables for it, and returns the folder that holds its objects."""
    server = os.environ["CASE_VERSITYGW"]
    (TMP / "s3/test").mkdir(parents=True)
    address = serve(server, "--access", "case", "--secret", "case-secret", "--port", "ADDRESS", "--quiet", "--keep-alive", "posix", TMP / "s3")
    os.environ.update(AWS_ENDPOINT_URL_S3=f"http://{address}", AWS_ACCESS_KEY_ID="case", AWS_SECRET_ACCESS_KEY="case-secret", AWS_REGION="us-east-1")
    os.environ["LOCKSTEP_RUN_ID"] = "night"  # What is written into that folder has no ETag.
    return TMP / "s3/test"


def descendants(root, role):
    """Pids of root's own descendants that play the role: worker, coordinator, rendezvous or relay."""
    rows = [line.split(None, 4) for line in subprocess.check_output(["ps", "-eo", "pid=,ppid=,args="], text=True, errors="replace").splitlines()]
    family, size = {str(root)}, 0
    while size != len(family):
        size = len(family)
        family |= {row[0] for row in rows if row[1] in family}
    return [int(row[0]) for row in rows if row[0] in family and row[3:4] == [role]]
